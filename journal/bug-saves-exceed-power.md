# Saves draw power that no budget holds

**Found by** a review of the known issues. It was open as `saves-exceed-power` until [a third attempt](metered-saves.md).

**Cause.** The agent hashes, stores and sends a moving job's state at full speed, and no reservation covers that CPU time.

**Attempt.** A cell that was not failing began a program's move only while it had one core's power, 7.5 W, to spare for each move in progress.

Four idle jobs of 300 MiB ran in process mode on one cell. It was cut, and another cell became available 10 s later. The peak is the highest
CPU time of the agent and the engines over 4 s, at 7.5 W a core. Each figure is from one run of real processes on a shared host.

| Spare power | Drained | Peak today | Peak with the wait | Moved in 45 s today | With the wait |
| --- | --- | --- | --- | --- | --- |
| 0.2 W | Yes | 12.1 W | 0.1 W | 4 | 0 |
| 0.2 W | No | 15.9 W | 0.1 W | 4 | 0 |
| 8 W | Yes | 9.7 W | 5.1 W | 4, saved in about 9 s | 4, in about 28 s |

**Why it was not kept.** Under a deep cut it holds the limit only by not moving. The jobs stay suspended and without any checkpoint until the cut ends, so they can miss their deadlines, and
lose all their work with the cell. The second row shows that this is the ordinary response to a cut, so refusing drains would not remove the excess.
With 8 W, the moves ran one at a time, and the drain took three times as long. Nothing holds a move to one core either.

The four moves took 51 J, which 0.2 W supplies in over four minutes, and a cell at its safety share never does.
A fix must save before a forecast cut, or reserve power for saves beside the safety share. Neither helps after an unforecast cut to that share.

**Second attempt.** A token bucket of CPU time paced captures and transfers to the cell's free power, with a floor of 1% of a core. Results, failing cells and jobs with little slack were exempt. Each row is one run of four jobs.

| Spare power | Memory of a job | Median draw | Peak | Moved |
| --- | --- | --- | --- | --- |
| 8 W | 300 MiB | 8.4 W | 12.7 W | 4 in 20 s |
| 0.2 W | 300 MiB | 0.2 W | 3.4 W | 0 in 560 s |
| 0 W | 40 MiB | 2.0 W | 3.4 W | 0 in 560 s |

It was not kept. It held 0.2 W in the first 24 s of a drain, but later exceeded the limit, and no move ended under a deep cut. The cause of that excess was not found.

**Test.** `TestSaveStaysWithinThePowerOfItsJob`, an expected failure.
