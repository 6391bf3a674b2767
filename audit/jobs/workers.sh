# A deterministic job of several processes. Each checkpoint mode gets the least careful program that it
# promises to continue. STEP_SECONDS is the duration of a step, and CHECKPOINT the command of a checkpoint.
set -eu
compute_digest() { printf %s "$1" | sha256sum | cut -c-64; }

# Keeps its progress in memory, in a pipe and in TMPDIR, and appends to an open file. Worker a logs when it ran.
run_process_worker() {
  digest=$1
  for step in $(seq "$STEP_COUNT"); do
    digest=$(compute_digest "$digest")
    echo "$step $digest" | tee -a "${TMPDIR:-/tmp}/scratch-$1"
    [ "$1" != a ] || date '+ran %s.%N' >&3
    sleep "$STEP_SECONDS"
  done | while read -r line; do echo "$line"; done >>"worker-$1"
  cat "${TMPDIR:-/tmp}/scratch-$1" >>"worker-$1"
}

# Replaces its file by renaming.
run_automatic_worker() {
  touch "worker-$1"
  while [ "$(wc -l <"worker-$1")" -lt "$STEP_COUNT" ]; do
    { cat "worker-$1"; compute_digest "$1$(cat "worker-$1")"; } >"new-$1"
    mv "new-$1" "worker-$1"
    sleep "$STEP_SECONDS"
  done
}

# Appends one line in two writes.
run_explicit_worker() {
  printf '%s ' "$(cat step)" >>"worker-$1"
  sleep "$STEP_SECONDS"
  compute_digest "$1$(cat "worker-$1")" >>"worker-$1"
}

# Fails if a worker does, as on a full disk. A wait without an argument would not.
run_workers() {
  process_ids=
  for name in a b c; do
    "run_${PROGRAM}_worker" "$name" &
    process_ids="$process_ids $!"
  done
  for process_id in $process_ids; do wait "$process_id"; done
}

exec 3>&1
echo "started in epoch ${UMBRA_EPOCH:-0}"
if [ "$PROGRAM" = explicit ]; then
  [ -e step ] || echo 0 >step
  while [ "$(cat step)" -lt "$STEP_COUNT" ]; do
    echo $(($(cat step) + 1)) >step
    run_workers
    [ $(($(cat step) % 5)) != 0 ] || $CHECKPOINT
  done
else
  run_workers
fi
cat worker-a worker-b worker-c | sha256sum | cut -c-64 >result
