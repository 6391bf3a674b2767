# Review of the tests that the correctness fixes changed

A reviewer who wrote none of the fixes read each line that the commits after d9c0714, up to fa32828, removed or changed in tests, checkers, models,
mutations and `docs/guarantees.md`. The verdicts are model-labelled. Commits that only add tests are not listed.

## Weaker

Each check became weaker because the product now promises less, so the old one cannot pass.

| Commit | What is no longer required | Why it stays |
| --- | --- | --- |
| d3b2204, e106a2e | An election by 4 of 5 restarted servers. The history checker also excuses two simultaneous restarts while a third server is dead. | Two rollbacks could hide an entry from four voters. The checker's count matches `hasExtendedQuorum`, and a new test bounds what it excuses. |
| 4824684, 618bb6f | An undeclared job keeps its memory in a move; a job that fails on every resume starts again; an unsavable job leaves a draining cell. | Those mechanisms changed results or abandoned acknowledged checkpoints. The new tests assert the new behavior as exactly. |

The model of five replicas has one rollback and no power loss, so it is no evidence for the new quorum. `TestTwoRollbacksAmongFiveHideNoEntryAfterAPowerLoss` is.

## Following an intended change

| Commit | Change |
| --- | --- |
| 92518a5 | A cordoned holder counts. A cell shows as cordoned only if it is otherwise ready, and a cordon keeps copies. Quarantined holders, and failing ones outside a move, no longer count. |
| f3917be, 47601f8 | A checkpoint may have an earlier epoch only if the previous revision lists it as a recovery point, whose epoch was checked. Copies, descent and outputs are still checked. |
| 5fc9bfc | A task without copies fails after 15 minutes. |
| 25a227e | A legacy job without a state is explicit. This dropped the assertion for one with a state, which the review restored. |
| 1736c5f, 61af724 | Declared outputs are staged after the exit, and the simulated job ends in two steps. |
| c8d9b30, 30189a5, 5bd30df | A wrong predecessor is an error, a program stays for both retentions, and a clock step pauses expiry. |
| 5f845dc, 1d9a3ca | A restore decides after the last inventory, and a total loss invalidates tokens. |
| fbf9a74 | Only an unpin ends a pin. |
| 5bfc316 | A second `begin` of a rotation is refused; another test covers its retry. |
| 75c2305 | A crash leaves a notice in the log. Every line is still required. |
| 3ab52e0 | A declared heat gets no suggested power. |
| 5cb60ef, 2ab12d4 | Narrower rules for an imminent rise and for displaced publishers, in tests of the same series. |

## As strict

39b9312, 6d3d020, 2f8fc61, 609fbf3, f176c9e, 7ddc331, 88831fe, 92a413b, fc387d7, 6f5a0eb, cda6fde, 10e288d, 51f0765, 1df73b8, 50af9fe, f50c309, 4291976, 766cd53,
2bb3635, 95225f8, 26bbca8, d4957cb, dfe8bad, c0e4630 and 2579040. The three mutations that were rewritten (`epoch-check`, `requeue-once`, `call-record`) were run, and each is detected.

## Races that the review removed

- `TestStaleServerOmitsNoShard` gave a server a directory without a shard that it hosted, which made the whole test process panic. Another server now hosts the shard.
- `testProcessModeFallback` still had a window between creating and removing a file, in which a periodic image got a second entry. The file now precedes the first image.
- `TestRestoreAdoptsNewerCheckpointsAndReportsLosses` killed the servers without waiting until a cell had recorded the cancellation. Reading its failure also
  found [a bug](bug-late-capture-revives-cancelled-task.md).

The tests that compare CPU times stayed over twice within their limits in 14 runs on a loaded host, two of them under the race detector.
