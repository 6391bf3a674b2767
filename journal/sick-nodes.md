# Nodes that are sick but alive

## Problem

Heartbeats were the only evidence of a node's health. Four faults leave them intact, and 0.1.0 survived none:

| Fault | 0.1.0 | Now, on real processes |
| --- | --- | --- |
| `fsync` blocks on one of six cells; 30 short programs | 10 missed their deadline, and a drain never ended | All succeed, after 9.3 s in one run on a busy machine. The drain ends, and the cell returns |
| `exit 2` with a state limit above the free space | 27 uncharged restarts without logs | 2 restarts, then `FAILED` with its logs |
| A second agent with copied credentials | Epoch 98 in 45 s | Epoch 1, and an alarm |
| All servers' clocks 1 h ahead for 5 s | Ledger time frozen for an hour | No effect |

The last column is `go test ./internal/agent -run 'Quarantined|OnlyTwice|SecondAgent|AllClocks' -v`. The options that were rejected
below were judged by argument and not built.

## A blocked disk

**Detection.** A timeout on operations would need their size, the link's rate and the peers' health, and a sender cannot tell which
member of a chain is stuck. A probe of 4 KiB has a known cost and involves no peer. Probing on a timer would add thousands of syncs
a second to a large fleet on one machine, so a probe follows only an operation that fails or lasts. The first jobs on a disk that stalled
while idle therefore wait about 4 s. A sync can queue behind a large checkpoint, so the probe's timeout grows with the process's recent writes.

**Peers and jobs** are weaker evidence. A failed first hop makes every later member of a chain look failed, and a tenant may be able to
provoke interruptions. So a series needs two witnesses and no success, and it never fences a cell.

**Representation.** Making a quarantined cell non-durable would change what `Apply` accepts, and a replica of 0.1.0 would then disagree. A
quarantine therefore only steers the planner, and the cell stops counting for copies by becoming `LOST`, which every release understands.

**When to give a job up.** Fencing at once would cost hours of unsaved work for a stall of seconds. A job waits as long as its unsaved work would take to
repeat, which loses at most twice what foresight would, up to 30 s. The first version fenced the last cells to recover from a stall of all disks, because they had
just become a minority; they now get 5 s. A second path to the same fence, through a failed copy, was found by the same test.

## Restarts

A program that fails on a disk with less room than its limit may or may not have met `ENOSPC`. 0.1.0 assumed that it had, dropped the
result and took the cell out of service for 10 s. The result is now stored first, and the planner decides, since only it knows the
count and the slack. Whether the disk is really full is left to the probe.

## Two agents

"The last registration wins" flaps. "The first disk wins" needs an operator for every replaced disk. So another disk waits for 3 s of silence, which
a replacement now pays too. A copied disk cannot be told from a restart, but a replaced process that registers again proves the copy, so the record keeps four boot IDs.

A duplicate that starts while the agent is silent is taken for a replacement, which voids the cell's copies. The simulation showed the true disk
then return and delete the last copy of a result. A cell that changes disks now stays a replica of an object without any copy, and so looks for it first.
That does not help if the other copies are destroyed after the ledger has given this one up.

One of 48,000 later seeds drained the cell meanwhile, which ended its replica. Keeping that would block the drain for good. So a cell that registers its third or a later disk becomes
a replica of every object without a copy before it gets a schedule, and stays one for 30 s. Three other seeds replaced the disk of a move's receiver without a gap in its
heartbeats. Its receipts were refused until the move timed out, 100 s later. Such a move is now aborted at once.

The simulator had the same rule for the sensor, with a worse effect: the displaced agent kept its lease but got no new readings. It now keeps the first process.

## A majority of wrong clocks

| Option | Verdict |
| --- | --- |
| Let ledger time run on, ahead by a constant | Every deadline, forecast and timestamp would need translating at the API. |
| Slow ledger time until the clocks reach it | An error of an hour takes over an hour, and new deadlines are past meanwhile. |
| Follow a step only once it has lasted | Chosen. A short error expires nothing. A true step is followed up to 15 s late. It cannot help if all servers restart during the error. |
| Set ledger time back | Chosen for the rest. It is the one exception to non-decreasing time, and `Apply` allows it only while no task holds a reservation. |

A host that was suspended sees the same step as a fleet whose clocks jumped. Its peers report no step, which tells the two apart.

Seed 2477 of the simulation found a leader that was elected at the wrong time and committed nothing before its clock returned. The ledger needed no
rewind, but the planner's first tick stayed an hour away. Timers now restart whenever the clock steps back past them.

Seed 4921 at eb8906b found a leader that was still an hour behind 20 s after the clocks had been corrected. All servers had restarted during the error,
so the correction was itself a step. Each server timed that step alone, and a restart or a short jump of its own clock restarted its 15 s. Such faults could
postpone the correction without bound, and servers followed it at different times. A pong now carries the age of a step that a majority shares, and a server
with the same wall clock takes the greatest age. A server whose clock is wrong alone reports no age, so it shortens no other's delay.

The same cause had an opposite effect. A server whose clock had been wrong alone for 15 s followed it as soon as a majority made the same error, and could then
lead with that time. Its delay now starts only when a majority no longer contradicts it.

## An outage that all cells share

In the audit, 13 s without any sensor or backplane quarantined the 3 busiest of 18 healthy cells, just as those returned. Requiring that another pair of cells has succeeded meanwhile
would never judge a cell on an idle fleet. A series of failures now ends when its cell leaves service, and starts again while most cells fail to receive from several peers.
Our first version counted a receiver with one failing peer, and so took one corrupt sender for an outage; the simulation caught that.

## A disk that was full for a time

A program met a full disk, and reported the error two minutes later, when nothing showed a fault of the cell. Ending every program at a shortage would discard the work of those
that write nothing, or that handle the error. So a failure after a shortage gets the free restarts of a suspected fault. A program that ignores a failed write still has a wrong result, as on any host.
