# Design journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries keep the names
that the code had when they were written. Packages are below `internal/`, except `client`; "All" is the whole tree.

## Planner

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| A fluid plan decides which tasks run | [fluid-plan](fluid-plan.md) | `planner/fluid` | Current |
| Windows that a waiting task can rely on | [honest-windows](honest-windows.md) | `planner` | Current |
| When a waiting task gets its reservation | [booking](booking.md) | `planner` | Current; the fluid plan replaced late windows |
| Cuts, large tasks and preemption | [making-room](making-room.md) | `planner` | Current |
| Moving small jobs to place a large one | [relocation](relocation.md) | `planner` | Current |
| Margins follow observed delays | [margins](margins.md) | `planner` | Current |
| Tenant shares that hold against floods | [fairness](fairness.md) | `planner` | Current; the fluid plan added classes |
| Predicting the falls of a limit | [oscillation](oscillation.md) | `planner` | Current |
| Background work runs in bounded ticks | [bounded-ticks](bounded-ticks.md) | `planner` | Current |
| Indexes that bound the cost of a decision | [planner-cost](planner-cost.md) | `planner` | Current |
| Committing a cut of the whole fleet | [cut-latency](cut-latency.md) | `planner` | Current |
| Five resources share one timeline | [resource-vector](resource-vector.md) | `timeline` | Current |
| Moving a job, or letting it wait | [unsaved-work](unsaved-work.md) | `planner` | Current |
| Dependencies, arrays and changes to a task | [pipelines](pipelines.md) | `planner/dependency` | Current |
| What a job gets beyond its duration | [overruns](overruns.md) | `planner` | Current |
| The generators and the goodput bound | [workloads-and-bound](workloads-and-bound.md) | `scenario` | Current |
| Goodput on other kinds of workload | [weak-workloads](weak-workloads.md) | `planner` | Its figures precede [fluid-plan](fluid-plan.md) |
| The search of 0.1.0, tuned | [tuned-search](tuned-search.md) | `planner` | Lost to the fluid plan |
| Decisions a second on a full fleet | [full-fleet-speed](full-fleet-speed.md) | `planner` | Current |
| Where goodput is lost, and what regained some | [goodput-losses](goodput-losses.md) | `planner` | Current |
| How much goodput is left | [joint-bound](joint-bound.md) | `scenario` | Current |
| Maintenance windows, retired cells and work at risk | [maintenance](maintenance.md) | `planner` | Current |
| A tenant's quota goes to its tasks by priority | [quota-preemption](quota-preemption.md) | `planner` | Current |

## Ledger and consensus

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| Transactions replace immutable records | [ledger-records](ledger-records.md) | `ledger` | Current |
| Live tasks are held encoded | [task-encoding](task-encoding.md) | `ledger` | Current |
| A large spec is stored once | [large-specs](large-specs.md) | `ledger` | Current |
| Writes take effect at most once | [at-most-once](at-most-once.md) | `planner` | Current |
| A write-ahead log of our own | [raft-log](raft-log.md) | `consensus/wal` | Current |
| A restarted replica is confirmed before it votes | [restart-rule](restart-rule.md) | `consensus` | Current |
| Elections and clocks | [elections-and-clocks](elections-and-clocks.md) | `consensus` | Current |
| Failover after a crash | [failover](failover.md) | `consensus`, `client` | Current |
| A timeout that follows recent delays | [failure-detection](failure-detection.md) | `consensus`, `client` | Current |
| Restarts and snapshots | [recovery-time](recovery-time.md) | `store` | Current |
| One connection a cell, or one relay a platform | [agent-connections](agent-connections.md) | `shard` | Current |
| The shard loop and its store | [shard-loop](shard-loop.md) | `shard` | Current |
| Decisions a second on one shard | [shard-speed](shard-speed.md) | `shard` | Current |
| Which of the heap's tuning pays | [heap-tuning](heap-tuning.md) | `server/gctune` | Current |
| Prefetching, arenas and the serial loop | [serial-loop](serial-loop.md) | `shard` | Current |
| Writing the store at 100,000 decisions a second | [store-writes](store-writes.md) | `store` | Current |

## Servers and clients

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| One port for gRPC, JSON and Raft | [one-port](one-port.md) | `server/gateway` | Current |
| Identities, tokens and the directory | [identity-and-directory](identity-and-directory.md) | `cluster` | Current |
| Environment values are encrypted | [sealed-values](sealed-values.md) | `cluster/seal` | Current |
| New records wait until every server is upgraded | [upgrade-gate](upgrade-gate.md) | `cluster/directory`, `server` | Current |
| Routing among shards | [sharding](sharding.md) | `server` | Current |
| Refusing requests cheaply | [overload](overload.md) | `server` | Current; the gate is now a pool of [admission](admission.md) |
| The bounds on calls, and a quiet tenant beside a flood | [admission](admission.md) | `base/admission`, `shard` | Current |
| Moving leaders and slots by measured load | [load-balancing](load-balancing.md) | `server/balance` | Current |
| Servers that lack CPU time | [starvation](starvation.md) | `server` | Current |
| What one tenant could grow without bound | [tenant-bounds](tenant-bounds.md) | `server` | Current |
| Connections, responses, pins and publishers | [api-isolation](api-isolation.md) | `server` | Current |
| The latency of one request | [request-latency](request-latency.md) | `server` | Current |
| Client failover | [client-failover](client-failover.md) | `client` | Current |
| What a client verifies | [client-verification](client-verification.md) | `client` | Current |
| The dashboard at 64,000 cells | [dashboard-scale](dashboard-scale.md) | `dashboard` | Current |

## Cells, jobs and checkpoints

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| The agent has a pure core | [agent-core](agent-core.md) | `agent/core` | Current |
| Jobs run on a lease of the sensor's readings | [sensor-lease](sensor-lease.md) | `agent` | Current |
| Quarantine, restarts, duplicate agents and clock steps | [sick-nodes](sick-nodes.md) | `planner/liveness`, `agent` | Current |
| One sandbox for root and for an ordinary user | [sandbox](sandbox.md) | `driver/sandbox` | Current |
| What a job resumes from | [checkpoint-modes](checkpoint-modes.md) | `driver/exec` | Current |
| A stopped job's logs stay on its cell | [unsaved-logs](unsaved-logs.md) | `ledger`, `server` | Current |
| Moving a program with its memory | [process-mode](process-mode.md) | `driver/exec`, `driver/pagestore` | Current |
| The first defaults for jobs | [job-defaults](job-defaults.md) | `driver/exec` | Superseded by [checkpoint-modes](checkpoint-modes.md) |
| Packs for each object, and what verification costs | [chunk-store](chunk-store.md) | `checkpoint` | Current |
| Caching inputs on cells | [input-cache](input-cache.md) | `agent/inputs` | Current |
| Odd trees, read errors and power loss | [checkpoint-trees](checkpoint-trees.md) | `checkpoint` | Current |
| The receiver asks for chunks | [transfer-protocol](transfer-protocol.md) | `checkpoint` | Current |
| Bounding the heat of transfers | [transfer-heat](transfer-heat.md) | `agent` | Current |
| A restored task waits for the cells' inventories | [restored-outputs](restored-outputs.md) | `planner/replication` | Current |
| Replicas and fencing | [replicas-and-fencing](replicas-and-fencing.md) | `ledger`, `planner/replication` | Current |
| Keeping the source's link full | [evacuation](evacuation.md) | `planner/migration` | Partly superseded by [state-first](state-first.md) |
| One copy, one queue and short pauses | [state-first](state-first.md) | `planner/migration` | Current |
| Compression, chunking and erasure codes | [fewer-bytes](fewer-bytes.md) | `checkpoint` | Current |
| What checkpoint age the fleet can afford | [checkpoint-age](checkpoint-age.md) | `planner` | Superseded by [recovery-points](recovery-points.md), except for jobs that take no points |
| Levels of recovery points, and the price of bandwidth | [recovery-points](recovery-points.md) | `planner/replication` | Current |

## Testing

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| Deterministic simulation | [simulation](simulation.md) | `harness/simulation` | Current |
| Simulated limits, forecasts and backplanes | [simulated-limits](simulated-limits.md) | `simulator` | Current |
| The promise checker | [history-checker](history-checker.md) | `history` | Current |
| Job events that arrive late | [late-evidence](late-evidence.md) | `history` | Current |
| What the code assumes of libraries and the kernel | [library-assumptions](library-assumptions.md) | All | Current |

## Records of runs and reviews

These describe the commits that they name.

| Subject | Entry |
| --- | --- |
| The first complete commit | [baseline](baseline.md) |
| The tuned planner against that baseline | [alternating-runs](alternating-runs.md) |
| What the fault runs found | [fault-runs](fault-runs.md) |
| Latency during background work | [tails](tails.md) |
| The tail of a wave with stateful jobs | [stateful-tail](stateful-tail.md) |
| 64,000 cells on 15 servers | [scale-out](scale-out.md) |
| 64,000 connections at 1.2 times the budget | [full-load](full-load.md) |
| The cost of each command and method | [interface-timings](interface-timings.md) |
| The design review before 0.1.0 | [design-review](design-review.md) |
| The design review before 0.2.0 | [design-review-0.2.0](design-review-0.2.0.md) |
| The audit of 0.1.0 | [release-audit](release-audit.md) |
| The audit of the mechanisms after 0.1.0 | [audit-after-0.1.0](audit-after-0.1.0.md) |
| Every figure of 0.1.0 | [measurements-0.1.0](measurements-0.1.0.md) |
