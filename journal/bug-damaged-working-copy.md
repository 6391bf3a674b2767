# Damage in a workspace replaced intact copies

An independent test of checkpoints overwrote four bytes of a committed output on the job's cell. The next checkpoint
put the damage on all three holders. A later test of the whole system did the same to a page segment of a process image, and the job resumed with other memory.

**Cause.** Each capture reads the workspace and gives what it finds new, valid digests. Nothing compared files that must not change with what they had been.

**Fix.** A capture compares each earlier output with the chunks that the previous version lists, by content if the chunk size has
grown. A difference or a missing file ends the instance as a fault of its cell, and the job resumes from its last checkpoint. Repairing the
file in place would save that work, but needs a fetch whenever the cell's own store is damaged too.

Another test of the whole system found two more places. An output that was staged but not yet committed had no earlier version, so the capture now compares
what it has stored with the digest from the staging. Logs were not compared at all. Their writer now keeps a checksum of each file, and at each pause replaces a damaged
file with its saved prefix and a gap. Restarting the job instead would cost work, or a finished result, for log lines.

The page store hashes its segments again before each save, so the save writes a damaged page anew from the job's memory.

**Cost.** Each output is read once more, and each pause reads up to 16 MiB of logs. A job with a damaged output repeats its work since the last checkpoint. Each save in process mode reads the stored pages once more, before the job is paused.
Damage to a page between that reading and the capture is not detected, like damage to the job's own files.

**Tests.** `TestAppendOnlyDirectoryRefusesAChangedFile`, `TestAppendOnlyDirectoryRefusesAnAddedFileWithAnotherDigest`, `TestPauseReplacesADamagedLogWithItsSavedLinesAndAGap`, `TestVersionHasTheOutputsAndTheWorkOfItsState` and `TestDamagedPageIsStoredAgain`.
