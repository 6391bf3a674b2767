# The audit of gaps, leases, devices and pipelines

## Problem

The black-box audit cut no link, and so had never seen a dispatch, a handoff on board or a result that waits for contact. The simulation covers those, but has no
real inputs, connections or programs.

## Options

| Option | Result |
| --- | --- |
| Stop the agents of a platform, as the existing fault does | Not enough: a stopped agent starts nothing. |
| Put a proxy of the audit between agents and servers | Not built. Agents learn the servers' addresses from the cluster. |
| Restart the simulator with emulated links, and inject gaps through its API | Chosen. Each gap gets a cohort of eleven jobs, beside the usual overload. |

## What it found

55 faults ran in ten runs of 3 to 10 minutes, on a host with a load average of 50 to 150. Small scripts found the rest.

| Finding | Found by |
| --- | --- |
| A dispatched job with an input never started in its gap, because its start asked the servers again | The first gap |
| Quota preemption took a victim out of contact, which kept running. Jobs that had exited in time were then rejected | `gap_results`: 18 results in 9 gaps |
| A progress report from early in a gap arrived before the exit, and the task was rejected at contact | `gap_results` |
| A suspended program exited in a gap, at the end of a sleep, and was rejected. The planner assumed that a job without power cannot exit | `gap_results` |
| The report that a program had begun to overrun arrived after its deadline, and failed a task whose job had exited in time | `gap_results` |
| A shorter deadline rejected a job on a lease | `changes` |
| A pipeline with hours of slack was rejected while every cell was in a short gap | `pipeline_rejections`, through a missing suggestion |
| One decision had two messages | `decisions` |
| A handoff restarted a program that could not save and had no slack | A script |
| A prediction made a job within its declaration miss its deadline | A script |

These are fixed. No run showed a lost checkpoint, a wrong output or a metered excess.

## Two findings that were explained later

- `quotas`: a lease of 48 W went on for over a second after reservations had taken its tenant's quota (938 W of 900 W). That was the check's error. With a quota of 100 W, an overrunning job of 48 W and a window of 90 W
  that begins 8 s later, the lease ends exactly at the window's start, by design. The check now counts a window against leases only from its start, and against other reservations from its commit, as before.
- `decision_contents`: a synthetic job whose stop went unanswered in a gap was rejected with `INSUFFICIENT_HEAT`, without quantities. A task that awaited a result from a silent cell had stored only the code
  of its postponed rejection. It now stores the quantities too (`planner.TestRejectionAfterAwaitedResultKeepsItsQuantities`).

## Wrong guesses

- Synthetic jobs of two tenants overlapped on a stand-in device for up to 100 ms. Only programs claim devices, so the rule now covers only those.
- A revision of a dispatched task had two contents. `startedAt` follows the clock there, as the manual says.
- Leases exceeded a power quota. In the cases examined, a reservation had just taken the quota, and the lease ended within a second.
- A test with `sleep` cannot show that a job was suspended for too long, since a sleep passes without power. Use a loop of short sleeps.
