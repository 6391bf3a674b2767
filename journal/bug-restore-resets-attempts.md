# A restore gave a task its failed attempts back

**Found by.** An independent test of the operator's procedures.

**How it showed.** A task with three attempts failed five times.

**Cause.** The cells returned which instances were discarded, but not which of them had used an attempt.

**Fix.** Each such entry has the count of failed attempts. The restore also [counts](restored-exits.md) a stored failure that was never reported.

**Test.** `TestRestoreKeepsTheAttemptsThatTheLostHistoryHadCounted`.
