# An unmodified, crash-safe job. It hashes its input STEP_COUNT times, keeps its progress in a file
# that it replaces by renaming, and leaves the digest in its declared output. It logs when it ran.
set -eu
if [ -e progress ]; then
  read -r step digest <progress
else
  step=0 digest=$(sha256sum <"$UMBRA_INPUT_DIR/input" | cut -c-64)
fi
while [ "$step" -lt "$STEP_COUNT" ]; do
  step=$((step + 1)) digest=$(printf %s "$digest" | sha256sum | cut -c-64)
  echo "$step $digest" >progress.new
  mv progress.new progress
  echo "ran $(date +%s.%N)"
  sleep 0.4
done
printf %s "$digest" >result
