# One flipped bit in an agent's history file cancelled a task

**Found by** an independent test of backups.

**How it showed.** After a restore, a task that had only been updated was cancelled and had no outputs, although two cells returned the intact notice.

**Cause.** `history-v1` had no checksum, and a notice without an amendment is a cancellation.

**Fix.** The file ends with its SHA-256. An agent logs a mismatch and loads nothing, which leaves the two other copies of each notice. The format is unreleased.

**Test.** `TestCorruptHistoryIsNotLoaded`.
