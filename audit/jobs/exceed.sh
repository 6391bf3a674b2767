# A job that exceeds the limit named by LIMIT, and would then succeed.
set -eu
case $LIMIT in
  memory_bytes) head -c 400000000 /dev/zero | tr '\0' x | sort | { sleep 5; wc -c; } ;;
  state_bytes) head -c 5000000 /dev/urandom >large ;;
esac
