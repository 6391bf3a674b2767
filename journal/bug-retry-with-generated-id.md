# Exit code 6 invited a duplicate

**Found by** an independent test of the clients.

**How it showed.** `task submit --wait` without `--id` exited with 6 during an outage and printed nothing. The retry ran the job twice.

**Cause.** The exit code depended on the error alone.

**Fix.** With a generated ID the exit code is 1, and a failed wait prints the submitted tasks.

**Test.** `testTimeoutWithGeneratedID`.
