# Which open bugs of restores and clocks can have no fix

Six known issues each mixed cases that are hard with cases that no rule can decide. A case is now a limit only if two histories give the deciding nodes the same disks and messages, and require opposite answers.

## A former sole voter

In one history a single server restarts. In the other the cluster grows, and that machine is then restored whole from the same moment, and hears from no peer. Its disks and messages are equal, and the first must lead.
A removed server hears from no peer either, because every node must refuse its certificate. A client that knows of the later directory already makes it refuse. [The options that were tried](bug-former-sole-voter-forks.md) all need a message that the second history lacks.
So all of `former-sole-voter` is a limit.

## A step of all clocks

In one history the servers' clocks were an hour behind, and are corrected. In the other they were right, and step an hour ahead. Cells whose clocks step too, or that have always been wrong by the same hour, send the same readings in both.
The first history must end jobs at their deadlines, and the second must not. Any finite delay fails in the second if the error lasts longer, and an infinite one fails in the first. [The present delays](bug-majority-clock-error.md) are one such choice.
The same holds for [the return to an error](bug-repeated-clock-error.md) that all clocks started with. These cases are now `all-clocks-step-forward`.

Servers that restart into a wrong time stay a bug, `majority-clock-error`, since running cells know better. A fix would hold a new leader's rejections until the cells have sent their clocks, and let them set its time, which they now can only delay. It was not built.

## Calls that the backup lacks

While the cells are cut off, the servers acknowledge a submission or a change of the policy, and then lose their disks. The backup and the cells are the same as without that call. This is now `restore-lacks-later-calls`.
Returning only the tasks that a cell knows [ran finished ones again](promises-restores.md#tasks-that-the-backup-lacks), and waiting for the archive [made submissions 14 times slower](archived-calls.md).

Uploads, and the ends of tasks without data, stay a bug, `restore-forgets-later-work`. A cell has seen each, and could record an artifact's name or a job's end.

## A recovery on a removed server

A server is removed, and `umbra cluster recover` is then run on it. A second server knows of the removal, and reaches no third.
In one history the others are destroyed, and the operator means it. In the other they are only unreachable, and the command is a mistake or an attack. The second server and the clients see the same in both.
Accepting the removed server in the second would give it their tokens, and fork the cluster. This case is now `recovered-server-stays-removed`.

On real processes, the command line got no answer with only those two servers. With a third that both list, the late server took the recovered directory from it, the cluster removed the recovered server in good order, and every call was answered.

**Attempt.** A prototype of both clients ignored a revocation if a valid third server had a later directory without it. It passed its unit tests and was not kept. With such a server, clients already get their answers there, and without one it changes nothing.

## What stays a bug, unchanged

| Known issue | Why it is no limit | Why it has no fix yet |
| --- | --- | --- |
| `recovery-ignores-late-server` | The late server has the moves | They may contradict later changes, and the lost replicas may name destroyed servers |
| `restore-loses-stage-requeue` | A notice could name every dependency | That is up to tens of kilobytes for each of a cell's 32,768 notices, and the ledger cannot [block a stage on a request ID](bug-restore-reopens-expired-dependency.md) |
| `restore-reverts-platform-move` | The other shard may have the cell's artifacts | Several shards can have one artifact under one id. Keeping all unknown data would also keep what tenants have deleted |
