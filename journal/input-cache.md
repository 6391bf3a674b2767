# Caching inputs on cells

**Problem.** Every job read its inputs through a server, and kept nothing. 200 jobs that shared 445 MB moved 89 GB, and even a cell
that held a replica fetched it again. The bytes were not charged.

## Where a cell gets an input

| Option | Verdict |
| --- | --- |
| Add the cell to the artifact's replicas in the ledger | Rejected on paper. The artifact may be in another shard than the cell, and each fetch would cost commits and an fsync for data that is only a cache. |
| Hash each input to one cell of the platform, which fetches it for the others | Rejected on paper. A single job would wait for two transfers, and heat a cell that has no part in it. |
| The shard's leader remembers which cells of a platform asked first, and sends later ones to them | Built. All cells of a platform ask the same server. A failover forgets the list, which costs one more transfer a platform. |

A cell that is still fetching makes its peers wait, unless it is itself waiting for a peer. That rule, and not a timeout, excludes a
cycle of waits after a failover.

A holder must know that the reader may have the data. We first designed a ticket that a server signs, and then a call from the holder
back to a server, which is quadratic for a task with 10,000 inputs. Neither is needed: the digest of the result tree is a secret that only a
server hands out, so it serves as the capability. A cache's key hashes it with the tenant, so tenants share nothing.

## Storage

A running job's inputs are covered by its reservation. An unused entry stays only in storage that the schedule has not reserved, and is
checked every second. Jobs get hard links, so the sandbox needs one mount however many inputs there are. The cache does not survive a
restart of the agent, which spares it a stored format and every fsync.

The ledger does not know the unpacked size of an image or a directory. Reserving its bound would take 20 GB on three cells for each task with an
image of 1 GB, and measuring it at the upload would unpack every artifact. So a task's first cell measures it, and
[the task then reserves it](bug-storage-of-unpacked-inputs.md).

## Placement

The planner remembers where tasks with a large artifact have started in the last 10 to 20 minutes, tries those cells first, and plans no
staging time there. This needs no report from the agents. A wrong guess makes the job late, which extends its reservation.

## Result

`bench/inputs` runs 200 jobs that share 445 MB on 16 cells of 4 platforms. It took 14.4 and 13.0 s on a machine with a load average above 200,
and the cells fetched 5.8 GB: once for each of the 13 cells that held no replica. The independent measurement of 0.1.0 was 449 s and 89 GB;
we did not repeat it, since its copies would have filled the disk. On an idle machine of 8 cores it takes 6.1 to 6.3 s, and 17.8 to 20.4 s where process mode is the
default, because an engine's start costs 0.5 s of CPU time. `TestInputsOnARunningCluster` checks with the simulator's meter that
each platform receives an input once.
