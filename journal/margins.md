# Margins that follow observed delays

**Problem.** On a contended host the wave gave 0.849 to 0.938 against 0.95 in virtual time
([alternating-runs.md](alternating-runs.md)). We guessed that jobs started or moved later than their 200 ms of padding allowed.

**How we knew.** That guess was wrong. In a run on 16 busy CPUs (seed 31, goodput 0.933), 99% of jobs ran within 130 ms of their profile.
Of the 848 accepted tasks that failed:

| Tasks | Cause |
| --- | --- |
| 556 | Ended in time, but their exit committed after the deadline, which was also the end of the run. 541 had state. |
| 292 | Were rejected after a cut or an eviction, as in virtual time. See [relocation.md](relocation.md). |

Postponement ends a job just before its deadline, and in the wave tens of thousands of tasks share one. Exits rose from 240 to 5,000 a
second. A result that had taken 40 ms to commit then took 2 to 3 s. No delay that was observed earlier predicts this, so the margin also counts the jobs
that share the deadline. [Scheduling](../docs/planner.md#margins) has the rule.

## Each step

Seed 31 on 640 agent processes, one run each. The commits also hold other changes, among them cheaper results in the agent.

| Commit | Change | CPUs | Goodput | Accepted finished | Exits after the end |
| --- | --- | --- | --- | --- | --- |
| `895f614` | | 16, busy | 0.933 | 98.0% | 556 |
| `9fd8f78` | A margin in proportion to the observed delay and the burst; minimums halved to 100 ms | 8 | 0.790 | 91.7% | 3,040 |
| `c2f531d` | A floor under the delay in the burst's term; agents at a lower CPU priority | 8 | 0.934 | 98.5% | 274 |
| `c4a6e0f` | Moves and relocations keep part of the margin; jobs with data precede the burst of those without | 8 | 0.950 | 99.9% | 0 |

Seed 32 at `c4a6e0f`, on 16 CPUs and a disk shared with other load, gave 0.943 with 99.6% of accepted tasks finished; its p99 latency was 235 ms. Virtual time gives
0.947 to 0.948 for the two files, and the greedy baseline 0.87. The oscillating workload below gave 0.869 on 160 busy agent processes.

The second row was a wrong assumption: exits took 4 ms until the host saturated, so latency at a low rate says nothing about capacity. It also gave the
large jobs the least margin, which turned a 650 ms stall into 16 points. The first two histories both show that stall. We infer that 640 runnable agents starved the
leader, which separate machines would not do, and it has not appeared since the agents have the lower priority. The two changes of the third row were not measured apart.

Two more runs on the busy CPUs collapsed to 0.16 and 0.19 with P2 and P4 violated, because the shard had no quorum for a minute at a time. One was at a load
average of 200; in the other the leader reported a stalled disk, at a load average of 2,400. That second run (`c4a6e0f`, seed 31) shared its disk with a four-shard run at ten times the fleet and two soaks. The
stall began 8 s in, with the fleet a third full, and recurred 8 s after a new leader was ready. The same binary and file gave 0.950 four minutes later, so we
attribute it to the disk, but the disk's latency was not recorded. The first run (`20fb442`) began to fail at 17 s, and its cause was not established. Neither history was kept.

## The evaluator

It now draws log-normal delays, and queues reports at 24 for each median delay. The ratios come from the first history. Wave seed 11, at `20fb442` with a stronger burst term:

| Median delay | Without the burst's term | With it |
| --- | --- | --- |
| 6 ms | 0.949 | 0.944 |
| 25 ms | 0.815 | 0.923 |

It does not model a host on which everything slows at once, so it is kinder than 8 real CPUs.

## The price

The burst's term costs under 0.001 on the wave with fast agents. On the Alibaba trace, where every job has state and most share the last deadline, it
costs 0.012 (0.958 against 0.970; the planner before gave 0.974). Minimums of 60 and 100 ms in place of 200 ms gained 0.02 on a wave of jobs of a few seconds.

On seed 101, in virtual time at `c4a6e0f`, the day on Iridium orbits gives 0.965 (greedy 0.901) and the Alibaba trace 0.960 (greedy 0.593).

## Other kinds of workload

Virtual time, 160 cells, one seed each, so noise is about 0.005. Each changes one thing in the wave.

| Kind | Greedy | `895f614` | `b7f286b` | Largest remaining loss |
| --- | --- | --- | --- | --- |
| Exact forecasts | 0.893 | 0.965 | 0.961 | |
| No forecasts | 0.888 | 0.947 | 0.950 | |
| Steps in place of ramps | 0.890 | 0.969 | 0.968 | |
| All rigid | 0.869 | 0.930 | 0.937 | |
| Tight deadlines | 0.882 | 0.927 | 0.936 | No work is left for the last 10 s |
| Mostly pinned | 0.794 | 0.918 | 0.906 | Large jobs that a surprise cut strands |
| 20 MB on every job | 0.897 | 0.926 | 0.920 | The same |
| Cuts of heat only | 0.800 | 0.882 | 0.887 | Power without heat |
| A run of 40 s, from 120 W | 0.893 | 0.878 | 0.880 | Fragments, and the last 3 s |
| From 150 W | 0.844 | 0.935 | 0.934 | |
| Load 0.8 | 0.916 | 0.928 | 0.936 | Whole-cell tasks |
| Load 1.0 | 0.892 | 0.956 | 0.950 | |
| Load 2.0 | 0.704 | 0.937 | 0.942 | |
| 16 cells | 0.695 | 0.961 | 0.961 | |
| [Oscillating limits](oscillation.md) | 0.892 | 0.793 | 0.882 | Short rises |
| Another generator, with deadlines after the end | 0.882 | 0.819 | 0.859 | Jobs that the end cuts short; 0.940 against 0.854 if the run goes on |

At `c4a6e0f` the pinned wave gives 0.915 and the short one 0.892. The later column includes the margins and 2 ms of random delay.
