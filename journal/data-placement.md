# Placing work and copies by the load of the links

## The problem

On `generate sensors --duration 900s` in virtual time, the goodput was 0.035. The planner took every link to be idle. A job that was pinned to a sensor's platform kept its second copy there, so each scene crossed
the busiest backplane twice, and a third time for each consumer that fetched it from there. Transfers share a link, so beyond its capacity every result was late.

Three variants stand for the rest: "two" is the default, with two of eight platforms producing at 70% of their backplane; "all" has eight at 20%; "beyond" has two at 100%, which no schedule can carry.

| Step | Two | All | Beyond |
| --- | --- | --- | --- |
| Before, with [whole pipelines](pipeline-admission.md) | 0.035 | 0.78 | 0.02 |
| Meters of acknowledged bytes; copies to the least loaded platform; no fetch over a busy link | 0.47 | 0.43 | 0.21 |
| Results count from their job's exit; each load is varied by a hash | 0.59 to 0.70 | 0.84 to 0.86 | |
| Looser limits on fetches, and a queue of 8 results instead of 3 | 0.91 | 0.88 | 0.71 |
| Only the largest input can make a task wait, and only for two thirds of its slack | 0.95 | 0.96 | |
| The last row without shared holders for one consumer's producers | 0.95 | 0.94 | |
| The fourth row without the wait behind queued results | 0.89 | 0.90 | 0.18 |

## What I got wrong

- **The least loaded platform is the wrong choice.** Holders are chosen at a job's start, and the bytes come at its end. Every job in between chose the same platform, and results took 34 s at the median on links that were 60% busy.
  That was worse than random holders.
- **A merge never started.** Its inputs were on several platforms, so every cell needed some fetch over a busy link.
- **Counting a short job's result from its start** gained nothing, and is gone.

## Meters instead of reservations

Moves and saves reserve a `timeline.Link`, since their sizes and times are known. A result has neither: its declared size is only a bound, often a hundred times too high, and its time follows from a run time that is three times too high.
A reservation from those would idle the links. A meter has the true sizes, and its pending part reacts within one report. A staging estimate divides the link's rate by the load that the meter shows.

## On fresh seeds

Seeds 101 to 103 give 0.992, 0.987 and 0.971 in virtual time, with 0.5% to 1.9% wasted. Seed 201 for 240 s gave 0.995 there, and 0.973 on real processes with every promise held, in one run at a load average of 180 on 32 cores.

## What remains

With the power at 90% as well, the goodput is 0.74, and at 120% it is 0.65. A job holds its power while its input arrives, which costs 8 to 9 points, and a platform of four cells often lacks the power beside the data.
Staging an input before the reservation begins would recover the first.

## Ingest

| Option | Verdict |
| --- | --- |
| A call by which an agent creates any tenant's artifact | One compromised cell could then supply every tenant's images. |
| The payload calls the servers, and then its agent | It fails out of contact, which is when most scenes arrive. |
| A spool directory, with the tenant's token in each entry (chosen) | It needs no new call and no socket, survives every restart, and quotas and audits apply as for an upload. A token can expire in the spool. |

The agent links the staged file into its store, and then makes the empty last call of an upload, which replicates, measures and commits as usual.

Ingesting 200 MiB with `--wait` took 1.6 to 1.9 s on loopback, against 4.2 s for an upload. When the name belonged to another shard, the upload over the agent's session took 30 s, since its parts are small.
