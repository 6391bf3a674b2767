# Saves reserve link time and power

## The problem

The moves of four jobs of 300 MiB drew 12 W on a cell that had 0.2 W. [Two fixes](bug-saves-exceed-power.md) held the limit only by never finishing a move.
A full cell accepted 1 W of transfer heat that nothing reserved. Moves were timed by declared sizes, so a degraded cell skipped stop signals for which it had time.

## Power

No pacing finishes a move with no power, so each cell reserves an overhead of 2 W that no cut takes.

| Option | Consequence |
| --- | --- |
| Always besides the safety share | A task of 1,800 W no longer fits the default cell |
| Inside the safety share by definition | Takes 2 W from safety loads that an operator has already sized |
| Besides it, unless the hardware states that the share includes it | Chosen. The simulator's share does |

| Way to pace | Consequence |
| --- | --- |
| A cgroup for the agent | Not built: it would stop heartbeats and the response to a cut too |
| Bytes a second | Not built: the cost of a byte depends on the mode, on compression and on the host |
| The process's CPU clock, with waits only in bulk work | Chosen, as `base/cpulimit` |

A paused engine takes a twentieth of a core, so four that wait for their saves draw 1.5 W. That probably was the second attempt's unexplained excess.
A process with less than one core now saves one image at a time, and the engine's clock counts during the save.

The overhead alone would make a save on a full cell many times slower than its plan, and the planner fills cells on purpose. So a program lends part of its grant to its own save.

With 0.2 W free, the same four jobs peak at 1.86 W over 4 s: 1.60 W for the agent and 0.26 W for the engines. That is one run on a busy host.
At first no move ended in 150 s, since a capture without parts reported no progress, and a move expires after 30 s without any. With that report, all four had moved after about 104 s, and the peak was 2.09 W.

Sessions, starts and the engine's encoding of its kernel are counted but cannot wait. If they alone exceed the allowance, bulk work continues at 2 MiB/s and the meter shows the excess.
The grants of synthetic jobs count toward the allowance, because their CPU time is the agent's.

## Link time

`timeline.Link` gives each transfer the whole rate in turn, as the agents' limiters do, so a reservation is just another gap.
Storing the intervals in the ledger would have needed a transaction for each later transfer whenever one ends early. They are derived from the tasks' records instead.

## State size

Files alone would measure nothing for a job that writes its state only on its stop signal, so its memory counts too, and so does its last checkpoint.
A report has a margin of a quarter, and is repeated only when the state outgrows it or halves.

## Suspended programs

An independent test metered full cells up to 314 mW above their heat limit. Under a cgroup, a suspended program keeps a thousandth of a core, which no budget held.
Up to 0.5 W of the overhead now pays for that, and further programs are halted. The save of a suspended program also counted twice, as the agent's time and as its own.
