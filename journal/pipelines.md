# Dependencies, arrays and changes to a task

## The problem

Running 200 tiles and their mosaic meant downloading 200 outputs and uploading them again. Cancelling a batch was one call for each task: 200,000 took 44 s, and
every cancelled job freed a slot in which another of the batch started. A task whose deadline was too near could only be submitted again, from its start.

Three properties of the ledger made this hard. A request's shard follows from a hash of its ID. The planner sees only live tasks. And both the store and the
agents assumed that a finished task stays finished.

## One shard for a group

| Option | Verdict |
| --- | --- |
| Hash the group instead of the request ID | `GetTask` has only the ID, and one ID in two groups would be two tasks. |
| The owner is the home of the group's slot | It changes when slots move, and tasks do not move with them. |
| Rendezvous hashing over the shards | Adding a shard splits the groups in progress. |
| A pointer under a reserved request ID (chosen) | Slot moves and expiry already handle pointers. A server caches it, so only a group's first batch pays. |

Members keep their own homes. With several shards each costs two commits, its pointer and its decision. All pointers commit first, so that the owner gets
one batch in dependency order; a chain of any length takes two round trips. A restore can lose a group's pointer. The choice is a hash of the name, so it comes out the same unless
the layout has changed, and otherwise the next dependency is refused as unknown.

## Edges

Rewriting a consumer whenever a producer ends is quadratic in bytes. Asking the store about each producer would put disk reads into a new leader's first ticks. Rejecting every
descendant in the failing transaction has no bound. So the consumer's spec lists its producers once, absence means success, and a failure writes one marker in its own transaction.

With 10,000 producers, the edges add 200,017 units of planner cost to the 817,859 of the tasks themselves, which is 20 for each, and the consumer has three revisions
(`go test ./internal/planner -run CostIsLinear -v`).

A task without a group pays a few nil checks. In four alternating runs of `BenchmarkCore`, the leader took 7.3 to 10.0 µs a task before the hooks and 8.0 to 8.7 µs with them, with the same allocations.

## Working back from a deadline

Overwriting a producer's deadline was the simplest option, but it would reject or kill a producer whose own deadline is fine. `Task.needed_by` is therefore soft. It only ever
becomes earlier, so a consumer that ends costs nothing, at the price that its producers stay more urgent than they need to be.

My first test expected three tiles to overtake 16 windows that were already booked, on a single cell. They do not, because `needed_by` makes a task
as urgent as that deadline of its own would, and no more. It does not count the producers that compete with each other.

## Cancelling a batch

A server that lists and cancels leaves a gap in which tasks start, and stops when it crashes. The filter is instead one setting, and the leader sweeps in ticks. I first meant to block
starts in the planner's policy check, but a cell's fill does not call it. The check is now where every transaction passes, and turns a start into a cancellation.
The sweep scans the encoded live tasks, so that a submission maintains no index for it.

With three servers and six cells confined to 4 cores of a busy machine, 200,000 tasks were cancelled in 4.0 to 4.7 s, and none started meanwhile.

## Requeueing

A new task under the old request ID would have kept the store's assumption, but a checkpoint is stored under its task's id on three cells. The task therefore returns under its own id, and the transaction carries
its final record, so that every replica checks the versions and the epoch as for any other revision. The store ignores the task in the expiry lists that precede its last end.

The simulation found what I had missed, in one of 3,000 seeds. A cell that was slow to learn of a task's end accepted a copy from the requeued instance, gave its receipt, and then
deleted the copy as obsolete. A requeue now renews the grants of the replicas, so a receipt counts only from a cell that knows of it.

A requeued task at first kept its start time, which the planner reads as "interrupted, with work to lose". Failing once thus gave any task precedence over higher priorities, an
operator's pause and the approval threshold. A predicate beside the start time would have needed 20 call sites to agree. A requeue clears the time instead, at the price that
`startedAt` is that of the latest run. Updates and requeues then joined the planner's property test, which found a leaked index and a window without its margin.
