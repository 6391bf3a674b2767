# Findings of large runs that had no explanation

The runs on [many machines](scale-out.md) and with [a million tasks](tails.md#restarts-with-a-million-tasks) left findings whose causes were only inferred. Each cause was injected on real processes, on three cores of one shared machine.
The original histories are gone, so a run shows that a cause suffices. Three cores cannot hold 64,000 sessions; the [largest repetition](leads-consensus.md) had 3,200.

| Finding | Run | Outcome |
| --- | --- | --- |
| Successes without an exit event | 2,001 checked tasks on 64 sessions, with the simulator stopped for 9 s across the end | Fixed [in the recorder](late-evidence.md). Release 0.1.0 reported 619 such successes. This one reports none, and so got every exit event. Without the stop, neither reports any. |
| Spurious fences in a history's first seconds | The same load, begun while 8 cells were lost; their agent returned 4 s later | No fault of the product. The checker reported 8 spurious fences, because it takes any record of a lost cell for its fence. It stays that strict: start a load only once every cell has registered. |
| Stuck tasks | [Starved servers](leads-consensus.md) | They repeated there, outside the condition on time. The 20 that had been traced were on cells that were still reconnecting when the recording ended. |
| Two late publications, and ledger time 1.5 s ahead | [Earlier reproductions](elections-and-clocks.md#two-findings-without-a-history) | Fixed: two causes in the product, and two in the check. Neither appeared in the runs below. |

## Restarts with a million tasks

Three servers with 640 cells held 997,500 tasks with a distant start, and 10,000 long ones that could start at once. In each of three rounds, 2,000 more were submitted, all servers were killed, every cell was cut by a further fifth of its rating, and the servers started after the deadline of those 2,000.

| Round | Start to quorum | Then, until every reservation fits | Then, until no task is overdue |
| --- | --- | --- | --- |
| 1 | 5.0 s | 0.1 s | 0.3 s |
| 2 | 8.9 s | 1.5 s | 0.2 s |
| 3 | 9.3 s | 1.2 s | 0.5 s |

A checked load of 3,264 tasks followed each round, without a finding. So the [faster start](recovery-time.md) and the bound on searches have fixed this case. No load ran during the outages, where the original had 20,000 requests a second.

## A leader's memory after a burst

The growth of 85 MB a minute was [attributed to `khugepaged`](shard-loop.md), but the fix had no control. Two single servers each got 500 tasks a second, and a burst of 600,000 that were then cancelled.
One was built to ask for huge pages in its whole reserved heap. Neither grew by over 90 MiB in the next 11 minutes; the host's one `khugepaged` also served over 50 other servers.
`MADV_COLLAPSE` then did that thread's work at once, on each partly resident huge page of the advised ranges.

| Resident MiB | Highest sample | Before the collapse | After it |
| --- | --- | --- | --- |
| Without the limit on huge pages | 3,179 | 802 | 2,446 |
| With it | 2,830 | 848 | 1,204 |

So the cause is real, and the kernel's default of 4,096 pages in 10 s gives about the rate that was seen. The limit bounds the growth to the heap in use and its spare blocks.
