# ps showed the secrets of a job in process mode

**Found** by an independent test of the guards. A job that ran `ps -ef` wrote its secrets to its log.

**Cause.** Process 1 took the job's environment as arguments.

**Fix.** It gets the variables in its own environment, under a prefix, so that one like `LD_PRELOAD` does not affect it. A release of gVisor that compares the arguments at a restore would refuse earlier images; the tested one has no such check.

**Test.** `TestProcessListShowsNoEnvironmentValue`.
