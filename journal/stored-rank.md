# A stored rank, and no storm after a cut

**Problem.** On 640 cells with 38,400 long jobs and 50,000 waiting, a cut of 35% needs about 19,000 decisions. It was followed by 300,281 in 44 s.
The lower capacity made the largest tenant dominant. That gave every other tenant's waiting tasks precedence, and each postponed about 16 jobs, mostly those of its peers.

| Option | Result |
| --- | --- |
| No precedence for a tenant within its share | 23,478 decisions in 34 s, but a lone tenant's long jobs would exclude a newcomer. |
| Shares of the rated capacity | Not built: on a fleet that stays far below its rating, no tenant would ever be dominant. |
| Dominance against the greater of the capacity and all started jobs, and precedence only over lower ranks | **Chosen:** 26,654 decisions in 44 s, of which 151 are preemptions. The two changes were measured only together, in one run. |

The rank is stored with the task, so a cut reads no tenant, and the agent sorts by the same `ledger.SheddingKey` as the planner.
A preemption still computes its candidates' ranks afresh: the jobs of a tenant that was alone would otherwise never count as beyond its share.

**Cost.** In three seeds of `stampede` on 160 cells, small tenants finished 0.913, 0.832 and 0.846 of their standard work, against 0.943, 0.862 and 0.860.
We guessed that the narrower precedence was the cause, but widening it from the dominant ranks to all lower ones changed no figure. Stale ranks in cuts are the untested suspect.
