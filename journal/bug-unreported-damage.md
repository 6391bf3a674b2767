# Damage that a download met was never repaired

**Found by** an independent test of checkpoints.

**Symptom.** A third of the downloads of an output failed on one corrupt copy, which went on counting. The loss of the other platform then destroyed the output.

**Cause.** The holder put the error into its reply, and only an error that ended the whole transfer reached the agent. A job's read of an input from its own cell, and compaction, dropped it too.

**Fix.** The store calls `OnDamage` wherever a tree is read, and compaction reports the same way. Two related faults came out of reading that code. Each report restarted the
scrub in progress, so a client that kept retrying could keep it from ending. And the scrub failed for damage in any version, so an intact checkpoint was reported lost for a damaged recovery point; it now reads
the version in question.

**Cost.** A replica with a checkpoint and a point reads their shared chunks twice in a scrub.

**Tests.** `checkpoint.TestReaderThatMeetsDamageReportsItOnHolder`, `TestDamageOfOneVersionLeavesAnotherIntact`, `core.TestScrubReportsDamageWhileReadersKeepMeetingIt` and `TestScrubReadsPointAndCheckpoint`.
