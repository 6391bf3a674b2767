# An agent panicked during its shutdown, and lost a result

**Found by** an independent test under a random load with restarts of agents.

**Symptom.** After `SIGTERM`, while the agent stored one job's result, another job exited whose checkpoint had been in transfer. The agent panicked, and the first job ran again.

**Cause.** The shutdown withheld an operation's end from the core, but deleted its cancel function. The exit made the core cancel that operation.

**Fix.** The function stays for as long as the core knows the operation. A job that exits during the shutdown also lost its result, because a closed cell begins no capture. The shutdown now writes its
[exit record](bug-crash-while-storing-result.md) for the next process. A capture that succeeds meanwhile reaches the core, so that the record counts its outputs.

**Cost.** Such a job's directories stay on the disk until the agent starts again.

**Tests.** Those in `agent/shutdown_test.go`.
