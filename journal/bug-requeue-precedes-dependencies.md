# A requeued stage ran before its requeued dependencies

**Found by.** An independent test of the clients, on real processes.

**How it showed.** Half of eight tiles and their mosaic, with `min-succeeded: 50%`, had failed. After one `umbra task requeue --group`, all nine succeeded, but a quarter of the mosaics had only 4 to 7 tiles.

**Cause.** The command sent every requeue at once, and repeated those that the server refused for a failed dependency. A task that tolerates the failure is not refused, and starts.

**Fix.** Each call waits for those of the task's selected dependencies, and is omitted if one of them remains unsuccessful. Tasks that are named by ID are read first.

A cancellation by ID or with `--state` had the mirror image: the end of its dependencies started a tolerant stage, or rejected a strict one, before its own cancellation arrived. It now takes the reverse order.
An update, an approval or a denial starts no task that the same command would have stopped, and the client libraries change one task in a call.

**Cost.** One read for each of several named tasks. One on an unavailable shard delays the cancellation of the others by 2 s, and their requeue by the retry timeout.

**Tests.** `TestRequeueFollowsDependencies` and `TestCancellationPrecedesThatOfDependencies`.
