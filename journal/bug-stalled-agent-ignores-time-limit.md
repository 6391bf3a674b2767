# A job succeeded beyond its `max_duration` while its agent was paused

**Found by** an independent test of cells, as a lead from reading.

**How it showed.** On real processes, a job of 8 s with a `max_duration` of 5 s succeeded if its agent was paused for 3.5 s from 5.3 s on. Without the pause it failed.

**Cause.** Only the agent knew the limit. The sandbox of a stalled agent runs until the sensor's reading expires, for up to 4 s, and an exit that precedes the timeout counts. The same held for a deadline.

**Fix.** Whenever a job's record or work rate changes, the core computes when it will time out, and the job's lease ends 0.6 s after that. The sandbox learns of a lease every 0.5 s, so a working agent always acts first.
The time is never before the end of the job's profile, which may include a save.

| Option | Outcome |
| --- | --- |
| End the lease with the profile | Not built. A job that is due an extension would stop while the agent counts its run time, and could then fail within its limit. |
| Judge the exit afterwards | Not built. The job would still run beyond its limit, and a finished result would be discarded. |
| Lift the limit whenever the job has no power | The first version. The job still succeeded in 4 of 12 runs: when the agent continued, the renewed lease overtook the suspension, which takes another socket. |
| **Chosen:** keep the limit of a job that has reached it | 0 of 12. Three jobs that ended within their limits during such a pause still succeeded. |

**Cost.** The job of a stalled agent can still end up to 0.6 s late. A job that has timed out is paused, and no longer only suspended, while its result is stored.

**Tests.** `core.TestDriverKnowsWhenItsProgramTimesOut` and `agent.TestLeaseOfAProgramEndsSoonAfterItsTimeLimit`.
