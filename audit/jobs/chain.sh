# A cooperating job that is neither deterministic nor crash-safe. Each output names the previous
# output, and the digest of the state before and after its step. A repeated, skipped or wrongly
# restored step therefore breaks the chain. With FAIL_STEP, the first instance fails in that step.
# With SAVE_LOCALLY, each step ends in a recovery point on the job's own disk.
set -eu
compute_state_digest() { (cat tree/* blob; stat -c '%n %a %s' tree/*; readlink link) | sha256sum | cut -c-64; }
if [ ! -e step ]; then
  mkdir tree
  echo 0 >step
  echo none >previous
  echo start >tree/0
  ln -s tree/0 link
  head -c 1000000 /dev/urandom >blob
fi
while [ "$(cat step)" -lt "$STEP_COUNT" ]; do
  step=$(cat step)
  echo $((step + 1)) >step
  before=$(compute_state_digest)
  dd if=/dev/urandom of=blob bs=4096 count=8 seek=$((step * 7 % 200)) conv=notrunc status=none
  rm -f "tree/$((step - 3))"
  head -c 100 /dev/urandom >"tree/$((step + 1))"
  chmod "7$((step % 8))0" "tree/$((step + 1))"
  ln -sfn "tree/$((step + 1))" link
  sleep 0.4
  if [ "$step" = "${FAIL_STEP:-}" ] && [ "$UMBRA_EPOCH" = 1 ]; then exit 9; fi
  printf '{"index":%d,"epoch":%d,"previous":"%s","before":"%s","after":"%s"}\n' \
    "$step" "$UMBRA_EPOCH" "$(cat previous)" "$before" "$(compute_state_digest)" >/tmp/output
  sha256sum </tmp/output | cut -c-64 >previous
  name=$(printf 'step-%06d' "$step")
  if [ -n "${SAVE_LOCALLY:-}" ]; then
    curl --silent --show-error --fail --unix-socket "$UMBRA_SOCKET" --upload-file /tmp/output "http://job/outputs/$name"
    umbra job checkpoint --local
    echo "saved $name $(cat previous)"
  else
    umbra job commit-output --name "$name" /tmp/output
    echo "committed $name $(cat previous)"
  fi
done
