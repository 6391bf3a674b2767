# A move that began as a job started sent it no stop signal

**Found** by an independent test of the core, which drained the targets of moves: 3 times in about 1,090 moves. The job ran for its whole grace period without the signal, and that work was discarded.
Two other jobs that had just started lost a step or two without any grace period.

**Cause.** The supervisor dropped a signal that preceded the command's start, and then started the command.
Also, the agent grants power after it has advanced the jobs. An instance that started with a pending move therefore had no power to respond with, and its move began without a signal.
It then got power, and ran until the handoff. So did a suspended job whose power returned during its move.

**Fix.** A signal before the start prevents the start, and the instance ends like one that the signal has killed. A job with a stop signal that has no power gets none while a move that began without the signal lasts.

**Cost.** Such a job leaves its reservation unused until the move ends or is aborted.

**Tests.** `TestStopSignalBeforeTheStartPreventsTheStart` and `TestJobGetsNoPowerDuringAMoveThatBeganWithoutItsSignal`.
