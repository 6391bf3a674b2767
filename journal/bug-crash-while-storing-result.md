# A job that had exited ran again after its agent was killed

**Found by** a review of the fix of [exits that were known too late](bug-exit-known-too-late.md).

**Symptom.** An agent was killed between a job's exit and the storing of its result, which takes seconds for each GB of outputs. The job resumed from its checkpoint, or was rejected if its deadline did not allow that.

**Cause.** The exit log names a stored version, so it was written only after the capture. At its start the agent removed every job's directories, with the only copy of the result.

**Fix.** The capture of a result begins by writing `exit.json` beside the job's files. It holds the exit, the staged outputs and the sequence of that capture. The next process keeps such a directory, names the instance as retained in
its registration, removes the declared outputs that were staged since the record, and captures under the next sequence. The ledger checks the epoch as for any exit, so a cell that was fenced meanwhile commits nothing.

Nothing is synced, since the page cache outlives the agent. The record is therefore void under another kernel boot ID, or if the job's files or staged outputs have other sizes.
A file system that drops an overwrite in place without a reboot, and keeps the later record, would pass both checks.

**Cost.** One walk of the state directory and one small file for each exit of a program. It was not measured.

**What remains.**

- A power loss (`power-loss-while-storing-result`). When a program exits, its last writes may be only in memory, and no agent can recover them. Syncing them before the capture would write each output twice, and only shorten the window.
  A second attempt measured that with 512 MiB of output, three times each on a busy host. The capture alone took 0.7 to 1.9 s. A sync before it took 0.1 to 0.9 s, and both 1.3 to 2.1 s.
  It was not kept, since the window stays open. A result that was synced now also outlasts the [fence](collecting-results.md) that follows a power loss.
  A third attempt was [kept](exit-sync.md), and shortens the window.
- A kill between the exit and the record, while the sandbox ends and the directory is walked.

**Tests.** `exec.TestAgentIsKilledBeforeResultIsStored`, on real processes, and `core.TestExitSurvivesACrashBeforeItsResultIsStored`. The first also passed once with a job in process mode.
