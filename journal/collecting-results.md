# The next epoch commits a fenced job's result

**Problem.** An evaluation over impaired links lost finished results in ordinary conditions. In a crosslink outage of 100 s, 43 of 55 jobs that had exited
were rejected. A job that exited during a ground gap was rejected once the gap outlasted `--platform-timeout`. Five separate paths discarded a result: the
quarantine, the platform timeout, the early restart for a deadline, an unanswered stop, and the timeout of ten minutes after the deadline.

| Option | Outcome |
| --- | --- |
| Let the fenced epoch commit if no other has started | Not built. It makes an exception to the fence in `Apply`, in both checkers and in a restore. |
| Fence only once another cell has room | Not built. A task with an instance is not in the backlog, so on a full fleet it would never get room. |
| Keep the waiting task in its former cell's schedule | Not built. It needs another index by cell, for a rare case. |
| Keep a deferral open beyond the deadline | Breaks P4. |
| A collecting instance | Chosen. |

**Design.** A fence records `Task.fenced_instance`, which is void under any other epoch, so no start or restore has to clear it. A collecting instance is an ordinary
instance whose job has ended. Its agent writes one new version record for the same chunks. Every existing rule on epochs, copies and outputs then holds unchanged.
The same instance replaces a rejection while the cell is silent: it has an accepting decision, so P4 holds, and the cell's answer ends it.

A schedule omits a finished task and a fenced one alike. So the agent keeps a success until its exit report is accepted or its offer is declined. The registration
also lists such results, because the planner would otherwise restart the task on the returning cell before the offer arrives. For the same reason a task
does not start on a neighbor in the first seconds of a platform's return.

Only successes are collected. A fenced job may fail because it is fenced, for example when an outside store refuses its epoch.

**A wrong guess.** The first version never gave up a reported result. A cell that corrupts everything that it sends then kept its tasks forever, which
`simulation.TestFailuresThatOthersSeeQuarantineCell` showed. A quarantined cell's result is now given up, but only for an instance that can start at once.

**Two later corrections.** An independent test found that a restore discarded a result that the backup could still have collected; it now adopts that. And heartbeats
after a fence counted as proof that the job had not exited, so a contact too short for the commit led to a rejection in the next gap.

**The platform timeout** is three orbits. `Cell.are_copies_expired` keeps the former 15 minutes for the repair of copies, and for a shard of two platforms.

**Costs.** A task on a destroyed platform that cannot run again ends a day after its deadline, unless the operator drains the cells. A job without data stays in its agent's memory until the answer to its exit.

**What remains.** Without a link plan, a job that has reported no exit is still restarted elsewhere when waiting would cost its deadline.

**Shutdown.** An agent that got SIGTERM between the end of a command and the closing of its sandbox deleted the job's directories. It now waits for that exit.
