# Compresses a slow stream with two threads. The output is the archive itself.
echo "first step 0"
step=0
while [ "$step" -lt "$STEP_COUNT" ]; do
  step=$((step + 1))
  seq "$step" 3 60000
  sleep "$STEP_SECONDS"
done | xz -1 --threads=2 --block-size=300KiB > result
xz --test < result
