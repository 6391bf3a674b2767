# Goodput on other kinds of workload

**Problem.** The wave gives 0.95, but cuts of heat alone, very short jobs and mostly pinned jobs gave 0.89 to 0.92
([margins.md](margins.md#other-kinds-of-workload)).

## Workloads

Each is `umbra scenario generate wave --platforms 10` with flags, or rewritten by a throwaway script. They are not the files of the earlier entry.

| Name | Change |
| --- | --- |
| Heat | Each cut of power is a cut of heat, and the wave's own cuts of heat are removed |
| Pinned | 80% of the tasks are pinned, by Zipf's law with exponent 0.8 |
| 40 s | `--duration 40s --min-power 120` |
| 60 s | `--duration 60s --rate 700`: jobs of a few seconds |
| One-second jobs | 64 cells for 40 s; 750 tasks a second with a median of 1.1 s, due after 1.2 to 5 durations and 0.5 to 3 s |
| Oscillating | Each platform steps between 100% and 65% every 1, 2, 4 or 8 s, or after 1 to 9 s at random |
| Open end | Durations and deadlines are not clipped to the end of the run |

## Each change

Virtual time, means of seeds 1 to 4. Differences under 0.003 are noise.

| Change | Gain | Kept |
| --- | --- | --- |
| The shortest run before a suspension is at most 1/16 of the duration | One-second jobs 0.900 to 0.922 | Yes |
| A ramp's headroom ends with the job | One-second jobs 0.009, 60 s 0.006 | Yes |
| A job whose slack equals its run time leaves 1 s of headroom, not 4 | 40 s 0.010, 60 s 0.005; but 0.18 more decisions a task in the wave | Only from three times that slack, which halves that cost |
| Unpinned tasks avoid platforms in demand | Pinned 0.004 as a preference, 0.005 to 0.007 as a rule | Yes |
| Hot tasks avoid hot cells | Heat 0.001 as a preference, 0.005 to 0.007 as a rule | Yes |
| Both | The 640-cell wave 0.952 to 0.955 | |
| Ordinary tasks book at 10% of their duration, not 20% | 1% more windows kept and 0.08 fewer decisions in the wave; the backlog of 50,000 loses 0.001 | Yes |
| Cool tasks also avoid cool cells | Heat up to 0.003 | No |
| A cell takes pinned waiters first | None | No |
| After misses, a cell skips to waiters with more slack | None. We had expected it to fill the holes before bookings; the free load was a ramp's headroom. | No |
| A start within 3 s of the deadline, as a job that begins suspended | 40 s 0.006, one-second jobs -0.004 | No |
| Smaller tasks may postpone others; earlier retries; twice the probes for room; a smaller start margin | At most 0.001 in the mean of six kinds | No |

The two rules could leave a cell idle, for example if a platform's pinned tasks all start tomorrow. So a cell with an eighth
free takes any task, which gave back about 0.003 on Heat.

The late start exposed a livelock that a job with staged inputs could in principle also reach: a new profile gave it load before its work
begins, left it uncovered, and was extended and sped up in turn. A continuation now counts full power for that time.

## Result

Means of three seeds. The first two columns are seeds 5 to 7, before and after; "after" predates the higher slack threshold. The others are seeds 201 to 203 at `18c4136`.

| Workload | Before | After | Final | Greedy | Accepted finished | Windows kept |
| --- | --- | --- | --- | --- | --- | --- |
| The wave, 640 cells | 0.950 | 0.954 | 0.955 | 0.869 | 0.999 | 0.975 |
| The day | 0.966 | 0.966 | 0.967 | 0.902 | 1.000 | 0.999 |
| The Alibaba trace | 0.960 | 0.959 | 0.959 | 0.595 | 1.000 | 1.000 |
| The backlog of 50,000 | 0.965 | 0.964 | 0.963 | 0.961 | 1.000 | 1.000 |
| One-second jobs | 0.903 | 0.935 | 0.934 | 0.921 | 0.998 | 0.996 |
| 60 s | 0.933 | 0.947 | 0.948 | 0.921 | 0.999 | 0.997 |
| 40 s | 0.897 | 0.905 | 0.905 | 0.876 | 0.985 | 0.975 |
| 20 MB on every job | 0.929 | 0.929 | 0.938 | 0.880 | 0.991 | 0.991 |
| Pinned | 0.904 | 0.909 | 0.903 | 0.785 | 0.997 | 0.956 |
| Heat | 0.885 | 0.889 | 0.891 | 0.796 | 0.999 | 0.983 |
| Load 2.0 | 0.940 | 0.944 | 0.941 | 0.606 | 0.990 | 0.897 |
| Oscillating | 0.891 | 0.890 | 0.891 | 0.903 | 0.998 | 0.996 |
| Oscillating at random | 0.869 | 0.870 | 0.866 | 0.901 | 0.996 | 0.989 |
| Open end | 0.866 | 0.862 | 0.853 | 0.862 | 1.000 | 0.997 |

On real processes on 8 cores, with the planner of the second column and seed 5, the wave gave 0.949 and one-second jobs 0.931. Every promise held.

## What remains

In Pinned, the platforms that nobody asks for are idle until about 60 s, and in Heat 10 to 16% of the power has no heat to go with it. The bound is
the least of separate relaxations, each of which pools the fleet, so we think that much of both losses is unreachable. We did not compute a joint bound.

Greedy stays ahead on oscillating limits, where it knows the true limit and suspends for free. On Open end, 17% of the budget
goes to jobs that the end cuts short, which no planner can foresee.
