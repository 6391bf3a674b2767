# Appends a line in each step. A resume between the append and the update of the step repeats a line.
step=$(cat step 2>/dev/null || echo 0)
echo "first step $step"
while [ "$step" -lt "$STEP_COUNT" ]; do
  step=$((step + 1))
  echo "line $step" >> result
  sleep "$STEP_SECONDS"
  echo "$step" > step
  $CHECKPOINT_COMMAND
done
