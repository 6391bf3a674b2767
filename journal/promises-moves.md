# Weakened and contradicting promises about checkpoints and moves

| The difference | Outcome |
| --- | --- |
| Large jobs should keep their state, but may get only recovery points | A condition of P3. Sixty states of 20 GB on each of 16 cells take over four hours to cross a backplane once. A warning still saves every job in the evaluator at true sizes. |
| A moved job should resume from a verified checkpoint, but a degraded cell may hand over one copy | A condition of P3, after a [failed attempt](open-issues-moves.md#a-large-handoff-has-one-healthy-copy). |
| A job went back to its start after repeated failures, failed restores or leaving the engine, which P3 denied | Kept: earlier fixes removed all three. Only a recovery point whose image fails twice gives way, to its predecessor. |
| No acknowledged checkpoint should be lost, but its copies are finite, one may be on a failing source, and a small shard has fewer | Conditions of P3, now with their reasons. Without the source, two healthy copies remain. |
| A move should leave no two live copies, but a fenced instance may run | Kept for moves, and P3 now says so: the source is paused from its last delta on. It is impossible for a cell that is cut off, unless every outage stops its jobs. |
| Servers relay inputs, or cells fetch them from each other | The documents already agree: a server relays only what a cell cannot fetch. |
| A move's transaction acknowledges its checkpoint, or records a point | The architecture now names both. |
| A failed cell's jobs resume from the checkpoint after 8 s, or from a point after a wait | The second is what happens. The other pages now link to it. |
| No task fails for a silent platform, but one that waits in a call is rejected | P3 now states [that condition](open-issues-moves.md#a-silent-platform-costs-a-deadline). |
