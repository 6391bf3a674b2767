# Forks workers in each step, which append to their own files at different times.
step=$(cat step 2>/dev/null || echo 0)
echo "first step $step"
while [ "$step" -lt "$STEP_COUNT" ]; do
  step=$((step + 1))
  seq "$step" | cksum >> early &
  (
    echo "start $step" >> late
    sleep "$STEP_SECONDS"
    echo "end $step" >> late
  ) &
  wait
  echo "$step" > step
  $CHECKPOINT_COMMAND
done
cat early late > result
