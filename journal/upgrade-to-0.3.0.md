# Upgrades to 0.3.0, on real processes

**Question.** The fixtures hold one server and three agents. Do the changelog's steps also work on a cluster that an earlier binary has just been running?

**Method.** `umbra dev` of 8aa8782, c299a07 and a41727b4 each ran three servers, two shards and eight cells. Each cluster got an artifact, a token, a quota, a policy, finished, failed, rejected, cancelled and
waiting tasks, and running jobs that call, that are saved automatically, and that are synthetic. The later two also ran a job in process mode, and a pipeline with a secret. After a pause, a backup and a stop,
the new binary started once on the data directories, and once on the backup. Both times the states, specs, histories, logs and outputs were compared.

| Run | Result |
| --- | --- |
| All three releases, both ways, on 2122168a | Everything matched, and every running job resumed and gave the output of an undisturbed run. |
| The same on 86f6014d | The same, with one exception. A job of c299a07 had ended between the backup and the stop, so the restore failed it with an unknown outcome and kept its outputs, as [documented](../docs/backup.md#what-a-restore-does). |
| The examples, tutorials and Python tests of a41727b4, against 86f6014d | All passed. |
| The commands and flags of a41727b4 | All 98 commands exist, with their flags and printed defaults. |
| The command line of a41727b4, against a new cluster | `backup create` fails, because it cannot verify the new manifest. The changelog now has that step. Seven other commands were tried, and worked. |

**Wrong guess.** A first run of c299a07 timed out after 150 s, and looked like a hang. That release gave undeclared jobs process mode, so each of their 60 calls took an image, on one busy core. With a longer timeout they finished.

**Also found,** by running the tests as an ordinary user: `go test -short` always failed in the overload test, and [a full /tmp hid a lack of memory](bug-full-scratch-hides-memory-failure.md).
