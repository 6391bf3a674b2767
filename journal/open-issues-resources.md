# Large tasks and unmeasured inputs stay open

## Large tasks starve

Tasks of 900 W and more finish 0.31 of their work in `wave --false-power`, and 0.49 in `stampede`. Three ways to age them were built, and run on 64 cells with seeds 41 to 43.

| A large task reserves a window | Its share and the goodput, with false power | In the stampede |
| --- | --- | --- |
| Once it is urgent (kept) | 0.310, 0.887 | 0.487, 0.914 |
| At once, if it is standard | 0.318, 0.885 | 0.508, 0.909 |
| At once, at any priority | 0.322, 0.884 | 0.492, 0.910 |
| After half of its slack, and may then postpone others | 0.311, 0.888 | 0.485, 0.908 |

No gain exceeds the variation between runs. So the time of the reservation is not what they lack. Presumably no cell has such a window before their deadlines, unless started work is dropped.
Taking the power of [jobs with ample slack](bug-urgent-task-waits-behind-slack.md) did not help either: their share went from 0.55 to 0.56 in the wave, and from 0.57 to 0.54 in the stampede.

Nor is it their rank. On 160 cells with seeds 111000001 to 111000003:

| A standard task of half a cell or more | Its share and the goodput in the wave | In the stampede |
| --- | --- | --- |
| Has its usual rank (kept) | 0.57, 0.961 | 0.57, 0.950 |
| Waits before all others, whatever its tenant's share | 0.57, 0.959 | 0.58, 0.948 |
| Also reserves and postpones at once | 0.57, 0.957 | 0.63, 0.945 |

`TestLargeTasksFinishAsOftenAsSmallOnesInOverload` is the expected failure.

## A window lacks unpacked storage

`window-lacks-unpacked-storage` was examined again, and nothing was built. Booking only a measured task would replace a window that is seldom lost by none at all: the task would meet the same full cell at its start.
A window from 0.1.0 [cannot be repaired](bug-late-measurement-of-inputs.md) either way.
