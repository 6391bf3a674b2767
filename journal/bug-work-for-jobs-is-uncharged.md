# The cell's work for a job was not charged to it

**Found by** an independent test of cells, as `job-output-exceeds-power-limit` and `flock-draws-unmetered-power`.

**How it showed.** A job of 7.5 W that printed or staged outputs without pause made its agent draw 5 to 7 W, and the meter stayed above the limit.
A job of 3 W that called `flock` in a loop made the supervisor draw over 5 W, which no meter showed.

**Cause.** Both processes are outside the job's cgroup. Only saves and transfers waited for power, and nothing read the supervisor's clock.

**Fix.** A `ServiceAccount` in each process measures such work with the thread's clock.

- The job's throttle and its usage add that time to the job's own, and the agent's limiter deducts it.
- The work waits for half of the job's rate. The throttle alone would not slow the agent's reading of a large output in process mode, where the job has already written it.
- What the thread's clock misses, such as wakeups and reads from the job socket, waits for the agent's allowance. The supervisor's thread waits 5 ms for the next call, so that its clock has the wakeups.
- The rest of the supervisor's CPU time counts as the agent's, in the limiter and on the meter. Declared outputs, which are hashed after the exit, wait for the agent's allowance too.

| Option | Why not |
| --- | --- |
| Only wait for the agent's allowance | One job's logs would take the power of the others' saves, while its own grant stayed unused. |
| Move threads into the job's cgroup | Version 2 forbids that beside a memory controller, and a throttled thread would hold the runtime's locks. |
| Charge the checks of `state` and `memory` too | By calculation, a job of 0.1 W with a million files would never run. They remain [the agent's](bug-overhead-takes-safety-share.md). |

Debt is now common, so an engine is resumed before its quota is lowered: at a thousandth of a core the call could have timed out, which kills the job.

| One run each | Before | After |
| --- | --- | --- |
| Meter above the limit, for logs and for outputs | 3 to 5 W | 0.1 W below |
| A job of 3 W with `flock`, its agent and its supervisor | Over 8 W | 2.8 W |

**Test.** `TestWorkOnLogsAndOutputsIsChargedToTheJob`, `TestJobAndItsInterceptedCallsShareTheCoreLimit`, `TestJobRepaysItsServiceTime`.

**Cost.** Those jobs are slower: the loop of `flock` keeps 0.6 W of its 3 W. Each read of a log takes two more readings of a clock.
