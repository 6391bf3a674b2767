# Jobs ignored a cut while their supervisor was stopped

**Found by** an independent test of cells, with `SIGSTOP`. The job kept its core, and the meter showed no draw.

**Cause.** Only the supervisor applies limits and leases, and nothing watched it.

**Fix.** Each renewal of the leases wakes the supervisor, so its CPU clock must advance. If it has not, and no thread waits for a CPU, the agent sends `SIGCONT`, which costs no work.
After six such renewals it kills the supervisor, whose jobs resume without using an attempt. A timeout on answers would also kill a supervisor that is only starved, or waits for an engine.

**Test.** `TestStoppedSupervisorIsContinued`, and `TestSupervisorThatStaysStoppedIsKilledWithItsJobs`, which stops it as a debugger does.

**Cost.** One reading of a clock every 0.5 s. A deadlock in which some timer still fires is not noticed, nor is a stop of both processes.
