# Link plans, estimated contacts and holders out of contact

All runs play `scenario generate contacts`: four orbits of 120 s on 6 x 4 cells, with emulated links. Each figure on real processes is one run with the checker on,
on a shared host of 32 cores whose load average was 30 to 200. Continuous contact gives a goodput of 0.940. The checker reported nothing in any of these runs.

## Liveness

With plans that only dispatch used, 234 jobs were fenced at 50% contact, and the checker found discarded work. Early recovery took each gap for an outage.
It now runs only for a platform with no gap in its silence or ahead, and timeouts count planned contact time. No job was then fenced at 50%, 25% or 10% (goodput 0.904, 0.802 and 0.776,
before later changes to [dispatch](dispatch.md)). Nor was one at 25% with 15% of the contacts missed, 30% late by 8 s, ground cells and a leader crash (0.795).

## Without a plan

| Option | 50% | 25% | 10% |
| --- | --- | --- | --- |
| Nothing: goodput; jobs fenced | 0.745; 351 | Not run | 0.594; 2 |
| An estimated plan (chosen) | 0.848; 145 | 0.794; 31 | 0.722; 17 |
| Aim | 0.79 | 0.73 | 0.65 |

A later build gave 0.881 at 50% with another seed, and fenced 159 jobs.

Two options were not built. A shorter timeout for such a platform would save the tasks that are placed in the first 3 s of a gap, but 41% of the power was idle for lack of dispatch.
A rule in dispatch for unplanned platforms would have needed a twin in liveness, and another in the estimates.

An estimate takes two gaps, so one outage changes nothing. Early recovery still applies until then. These contacts are periodic, which flatters the estimate. Real passes
vary, so it takes the shortest recent contact and gap. That case has not been measured.

## Holders

At 10% no two platforms are ever in contact at once, and only a connected cell could become a holder. Goodput hid this, because every link returns before the run ends.
The time from the first contact after an exit to its acknowledgement showed it: the 90th percentile was 126 s, a whole orbit. A slow copy also retired every holder that was out of contact, although its crosslink worked.

A job now gets a holder on the silent platform whose contact is next, and keeps it unless a connected cell can replace it. In a run of 260 s the 90th percentile was 1.4 s. The 99th was still 110 s, for [a cause that was found later](link-measurements.md#results-that-are-acknowledged-an-orbit-late).
Letting a holder accept data without a record was rejected: an agent deletes what its schedule omits. The source [now sends the record](bug-result-waits-an-orbit.md).

## Estimates

A task for a platform out of contact was told that it was unlikely to run. Means of four seeds in virtual time, without and with three changes that were not measured apart:
silent cells stay in the supply, an estimate waits for the next contact, and exits that a gap has held back do not widen the margins.

| Contact | Goodput | Accurate estimates |
| --- | --- | --- |
| 50% | 0.905, 0.912 | 0.37, 0.48 |
| 25% | 0.847, 0.859 | 0.36, 0.51 |
| 10% | 0.814, 0.832 | 0.26, 0.44 |

A wrong guess: keeping the cells in the supply would suffice. A supply has only the power that becomes free, so an idle silent cell offered none. The estimate now reads the cells' timelines at the contact.

## Not done

The planner uses a plan's gaps, but reserves no transfer on a ground link's rate.
