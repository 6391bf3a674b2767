# A scheduled run spent its deadline waiting

**Found by.** An independent test of the clients, on real processes.

**How it showed.** A run with a deadline of 20 s waited 35 s for shard 1, or for room under `--live-tasks`, and was then rejected on an idle fleet. The later runs succeeded.

**Cause.** The start of a run was committed before its first attempt, so that every attempt submits the same requests.

| Option | Result |
| --- | --- |
| Commit a run only once its shards answer and have room | The shards are known only after routing, and can fail after the check. |
| Commit a new start before each attempt | One write to shard 0 a second for each waiting schedule. |
| Give each attempt the present time, and store that with the first task | Chosen. |

**Fix.** While no task of a run is recorded, an attempt that comes over a second after the committed start takes the present time. With `--overlap skip`, the occurrences of that wait are a backlog, as those of an outage of shard 0 are.

**Cost.** If the answer to an attempt is lost, its tasks keep their earlier start, while the other tasks and `started_at` have the later one. A task with another spec already counted as submitted, for the sake of restores.
The simulation's rule against two specs for one ID therefore allows one difference: a deadline that counts from a read of shard 0's clock over a second after the committed start. A first version lacked that read, and so any upper bound, as a tester noticed.
The rule still finds its planted fault, and a start that is a minute ahead. 600 seeds pass.

**Tests.** `TestRunStartsAtTheEndOfItsWait` and `TestRunKeepsItsStartOnceItHasATask`.
