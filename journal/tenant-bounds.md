# Three things that one tenant could grow without bound

The [design review](design-review.md#left-as-it-is) had left the first two as they were.

## Finished tasks

A tenant that floods fills the servers' disks within the retention. The review's objection to a quota was that replicas expire records at their own times. But the
log carries results, so the leader may refuse by what its own store knows, and no replica has to agree.

| Option | Verdict |
| --- | --- |
| Expire the oldest tasks early | Breaks deduplication, so a retry could run twice. |
| Subtract each task when it expires | Exact, but expiry reads no task, and would need each one's tenant and size. |
| Count bytes in eight periods of the retention | Chosen. The counts are in the usage row, which is written anyway. A task counts for up to an eighth too long. |

The default is 8 GB on each shard. We estimate that all of the customer's tenants together reach 2.4 GB: 200,000 tasks a day of 400 bytes. The refusal is `failed_precondition`, since no
retry helps for days. Repeated requests and the imports of a slot move are never refused.

## Bytes being received

8,192 calls of 16 MiB are 128 GiB. Health checks and reflection needed no token, and had no bound on their number at all.

| Option | Verdict |
| --- | --- |
| Decode only a few at a time | grpc-go returns a connection's window at once, and buffers each stream's 4 MiB before the handler reads. |
| A window of 64 KiB | It would limit a stream to 0.8 MB/s at 80 ms. |
| Count in grpc-go's buffer pool | A pool does not know the call. |
| Count HTTP/2 frame headers below grpc-go | Chosen: 128 MiB for each tenant. |

The first draft cancelled the call's context. grpc-go then sends `cancelled` by itself, which no client retries, so the handler returns `resource_exhausted` instead.

## Calls that wait in the Go client

During one shard's outage, 80,000 waiting calls saturated an open-loop client ([scale-out.md](scale-out.md)). A plain bound on waiting calls would fail requests in every election at a high
rate. So only calls older than 2 s count, and 4,096 of those may wait. A unit test checks the bound; the run on separate machines was not repeated for this entry.

The bound first applied in a total outage too, and [failed a long fault run](fault-runs.md#the-release-candidate). It now applies only while another shard answers.

## Also from rereading the caveats

- During a restore, a task whose home had lost its pointer was `not_found`. The manual said so. A read now searches the other shards, as a submission did.
- The records of expired tokens stayed in memory for good. They are deleted after 30 days.
- Kept: audit records, usage totals and the record of each join token are never deleted. Only operators create them.
