id: collatz
power: 120W
min-power: 60W
duration: 2m
max-duration: 20m
deadline: 2h
# SQLite recovers from a crash, so the job can resume from its files at any instant.
checkpoints: automatic
checkpoint-interval: 2s
input: [step.sql]
output: [collatz.db, records.csv]
env:
  TOTAL: 100000
command:
  - sh
  - -ec
  - |
    while [ "${count:-0}" -lt "$TOTAL" ]; do
      count=$(sqlite3 -bail -cmd ".parameter set @total $TOTAL" collatz.db < "$UMBRA_INPUT_DIR/step.sql")
      echo "$count of $TOTAL"
    done
    sqlite3 -csv collatz.db 'SELECT * FROM stopping_times ORDER BY step_count DESC, start LIMIT 100' > records.csv
