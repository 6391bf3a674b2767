# A pipeline whose stages keep their progress in variables, pipes and temporary files.
echo "first step 0"
step=0
while [ "$step" -lt "$STEP_COUNT" ]; do
  step=$((step + 1))
  seq "$step" 7 70000
  sleep "$STEP_SECONDS"
done | awk '{ sum = (sum * 31 + $1) % 1000003; print sum }' | sort -n -S 1M | uniq -c | sha256sum > result
