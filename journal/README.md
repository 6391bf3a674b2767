# Design journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries keep the names
that the code had when they were written. Packages are below `internal/`, except `client`; "All" is the whole tree.

## Planner

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| Cell labels, and devices as a resource | [accelerators](accelerators.md) | `planner`, `driver/device` | Current |
| Planning from a tenant's finished jobs | [usage-profiles](usage-profiles.md) | `planner/profiles` | Current |
| Retries, resizing, and the files of a failure | [tenant-failures](tenant-failures.md) | `planner`, `driver/exec` | Current |
| Schedules and webhooks run beside the ledger | [schedules-and-webhooks](schedules-and-webhooks.md) | `server/recurrence`, `server/webhook` | Current |
| Imports and exports run in the client | [imports-and-exports](imports-and-exports.md) | `cmd/umbra` | Current |
| Lending unused power, and finishing overruns | [lending](lending.md) | `planner`, `agent/core` | Current |
| What a false declaration gains | [incentives](incentives.md) | `harness/evaluator` | Current |
| The mission's goodput on 640 cells, and the margins of uncertain run times | [mission-at-full-size-goodput](mission-at-full-size-goodput.md) | `planner` | Current |
| Where the mission's goodput goes | [mission-losses](mission-losses.md) | `planner` | Current |
| Pipelines, data and false declarations on fresh seeds | [real-tenants](real-tenants.md) | `planner` | Current |
| A fluid plan decides which tasks run | [fluid-plan](fluid-plan.md) | `planner/fluid` | Current |
| Windows that a waiting task can rely on | [honest-windows](honest-windows.md) | `planner` | Current |
| When a waiting task gets its reservation | [booking](booking.md) | `planner` | Current; the fluid plan replaced late windows |
| Cuts, large tasks and preemption | [making-room](making-room.md) | `planner` | Current |
| One phase, one eviction record, and leases | [phases-evictions-and-leases](phases-evictions-and-leases.md) | `planner/preemption`, `ledger` | Current |
| Who must wait for a save | [save-times](save-times.md) | `planner/preemption` | Current |
| How a job ends at its limits | [time-limits](time-limits.md) | `agent/core`, `planner` | Current |
| A critical window is reviewed until it starts | [blocked-windows](blocked-windows.md) | `planner` | Current |
| A stored rank, and no storm after a cut | [stored-rank](stored-rank.md) | `planner`, `ledger` | Current |
| Moving small jobs to place a large one | [relocation](relocation.md) | `planner` | Current |
| Margins follow observed delays | [margins](margins.md) | `planner` | Current |
| Tenant shares that hold against floods | [fairness](fairness.md) | `planner` | Current; the fluid plan added classes |
| Predicting the falls of a limit | [oscillation](oscillation.md) | `planner` | Current |
| Background work runs in bounded ticks | [bounded-ticks](bounded-ticks.md) | `planner` | Current |
| Indexes that bound the cost of a decision | [planner-cost](planner-cost.md) | `planner` | Current |
| Committing a cut of the whole fleet | [cut-latency](cut-latency.md) | `planner` | Current |
| A long job is shed once for a whole ramp | [ramp-of-long-jobs](ramp-of-long-jobs.md) | `planner` | Current |
| Five resources share one timeline | [resource-vector](resource-vector.md) | `timeline` | Current |
| Saves reserve link time and power | [metered-saves](metered-saves.md) | `timeline`, `agent` | Current |
| Moving a job, or letting it wait | [unsaved-work](unsaved-work.md) | `planner` | Current |
| Dependencies, arrays and changes to a task | [pipelines](pipelines.md) | `planner/dependency` | Current |
| Admitting and shedding whole pipelines | [pipeline-admission](pipeline-admission.md) | `planner/pipelines` | Current |
| Placing work and copies by the load of the links | [data-placement](data-placement.md) | `planner/replication` | Current |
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
| Only a cell's newest publication is planned | [publication-queue](publication-queue.md) | `shard` | Current |
| A cut is prepared on all cores, and still revises each job | [prepared-cut](prepared-cut.md) | `ledger` | Current |
| Committing only the limit would not keep the promises any longer | [limit-only-cut](limit-only-cut.md) | `ledger` | Current |
| 6,400 cells with jobs of hours on one shard | [scale-10x](scale-10x.md) | `shard` | Current |
| Half an hour of cuts and crashes | [long-fault-run](long-fault-run.md) | `shard` | Current |
| Doubtful telemetry only lowers limits | [doubtful-telemetry](doubtful-telemetry.md) | `planner` | Current |
| Live tasks are held encoded | [task-encoding](task-encoding.md) | `ledger` | Current |
| A large spec is stored once | [large-specs](large-specs.md) | `ledger` | Current |
| Writes take effect at most once | [at-most-once](at-most-once.md) | `planner` | Current |
| A write-ahead log of our own | [raft-log](raft-log.md) | `consensus/wal` | Current |
| A restarted replica is confirmed before it votes | [restart-rule](restart-rule.md) | `consensus` | Current |
| Elections and clocks | [elections-and-clocks](elections-and-clocks.md) | `consensus` | Current |
| Failover after a crash | [failover](failover.md) | `consensus`, `client` | Current |
| A timeout that follows recent delays | [failure-detection](failure-detection.md) | `consensus`, `client` | Current |
| Restarts and snapshots | [recovery-time](recovery-time.md) | `store` | Current |
| Sessions and fencing over slow ground links | [slow-ground-links](slow-ground-links.md) | `agent`, `shard`, `planner/liveness` | Current |
| Link plans, estimated contacts and holders out of contact | [link-plans](link-plans.md) | `planner/liveness`, `planner/replication`, `scenario` | Current |
| Which copies go to ground cells | [ground-cells](ground-cells.md) | `planner/replication`, `agent` | Current |
| The link targets on real processes | [link-measurements](link-measurements.md) | `planner`, `agent`, `consensus` | Current |
| Publications after a gap | [publications-after-gaps](publications-after-gaps.md) | `cluster/publication` | Current |
| The leader's region | [leader-region](leader-region.md) | `server`, `consensus` | Current |
| Starting and saving jobs out of contact | [dispatch](dispatch.md) | `planner/gaps`, `agent/core` | Current |
| Pipeline stages out of contact | [stages-on-board](stages-on-board.md) | `ledger`, `planner`, `agent/core` | Current |
| Resumption and handoff out of contact | [grants-on-board](grants-on-board.md) | `ledger`, `planner`, `agent/core` | Current |
| What resolves a dispatch, and what a fence ends | [dispatch-reports](dispatch-reports.md) | `planner`, `planner/liveness`, `agent/core` | Current |
| What a version continues | [version-ancestry](version-ancestry.md) | `ledger`, `planner`, `agent/core` | Current |
| Exits in a restore | [restored-exits](restored-exits.md) | `planner/lifecycle`, `planner/replication` | Current |
| One connection a cell, or one relay a platform | [agent-connections](agent-connections.md) | `shard` | Current |
| The shard loop and its store | [shard-loop](shard-loop.md) | `shard` | Current |
| Decisions a second on one shard | [shard-speed](shard-speed.md) | `shard` | Current |
| Which of the heap's tuning pays | [heap-tuning](heap-tuning.md) | `server/gctune` | Current |
| A reconciliation that costs what its transaction changes | [incremental-reconciliation](incremental-reconciliation.md) | `planner/preemption` | Current |
| Prefetching, arenas and the serial loop | [serial-loop](serial-loop.md) | `shard` | Current |
| Writing the store at 100,000 decisions a second | [store-writes](store-writes.md) | `store` | Current |
| Indexes for filtered lists, and totals without reading jobs | [list-indexes](list-indexes.md) | `store`, `ledger` | Current |

## Servers and clients

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| A tenant's defaults are applied by the client | [run-defaults](run-defaults.md) | `server/run_defaults.go` | Current |
| One port for gRPC, JSON and Raft | [one-port](one-port.md) | `server/gateway` | Current |
| Identities, tokens and the directory | [identity-and-directory](identity-and-directory.md) | `cluster` | Current |
| Environment values are encrypted | [sealed-values](sealed-values.md) | `cluster/seal` | Current |
| New records wait until every server is upgraded | [upgrade-gate](upgrade-gate.md) | `cluster/directory`, `server` | Current |
| A quota across shards is a bounded counter | [bounded-counter](bounded-counter.md) | `planner/quota` | Current |
| New records wait until every server is upgraded | [upgrade-gate](upgrade-gate.md) | `cluster/directory`, `server` | Replaced by the next |
| All nodes use one protocol version | [one-protocol-version](one-protocol-version.md) | `cluster/pki` | Current |
| The speed of a full shard after the new lifecycle | [speed-after-lifecycle](speed-after-lifecycle.md) | `planner` | Current |
| An archive keeps the change feed | [continuous-backup](continuous-backup.md) | `server/backup` | Current |
| Rare calls wait for the archive | [archived-calls](archived-calls.md) | `server` | Current |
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
| A job's files are synced beside the capture of its result | [exit-sync](exit-sync.md) | `agent` | Current |
| The next epoch commits a fenced job's result | [collecting-results](collecting-results.md) | `planner/liveness` | Current |
| Failed copies blame the link | [crosslink-failures](crosslink-failures.md) | `planner/migration` | Current |
| The agent has a pure core | [agent-core](agent-core.md) | `agent/core` | Current |
| Jobs run on a lease of the sensor's readings | [sensor-lease](sensor-lease.md) | `agent` | Current |
| Quarantine, restarts, duplicate agents and clock steps | [sick-nodes](sick-nodes.md) | `planner/liveness`, `agent` | Current |
| One sandbox for root and for an ordinary user | [sandbox](sandbox.md) | `driver/sandbox` | Current, but its polling is now the fallback |
| A pause still stops every thread | [pause-without-stopping](pause-without-stopping.md) | `driver/sandbox` | Current |
| Limits by the kernel, and one supervisor for each agent | [kernel-limits](kernel-limits.md) | `driver/sandbox`, `driver/cgroup`, `driver/initprocess` | Current |
| What a job resumes from | [checkpoint-modes](checkpoint-modes.md) | `driver/exec` | Current |
| A stopped job's logs stay on its cell | [unsaved-logs](unsaved-logs.md) | `ledger`, `server` | Current |
| Moving a program with its memory | [process-mode](process-mode.md) | `driver/exec`, `driver/pagestore` | Current |
| The first defaults for jobs | [job-defaults](job-defaults.md) | `driver/exec` | Superseded by [checkpoint-modes](checkpoint-modes.md) |
| Packs for each object, and what verification costs | [chunk-store](chunk-store.md) | `checkpoint` | Current |
| Caching inputs on cells | [input-cache](input-cache.md) | `agent/inputs` | Current |
| Odd trees, read errors and power loss | [checkpoint-trees](checkpoint-trees.md) | `checkpoint` | Current |
| The receiver asks for chunks | [transfer-protocol](transfer-protocol.md) | `checkpoint` | Current |
| Congestion costs time: one queue of transfers | [transfer-queue](transfer-queue.md) | `checkpoint`, `planner/liveness` | Current |
| The agents' CPU time in the mission, and their reports | [small-copies](small-copies.md) | `checkpoint`, `agent`, `simulator/link` | Current |
| Bounding the heat of transfers | [transfer-heat](transfer-heat.md) | `agent` | Current |
| A restored task waits for the cells' inventories | [restored-outputs](restored-outputs.md) | `planner/replication` | Current |
| Replicas and fencing | [replicas-and-fencing](replicas-and-fencing.md) | `ledger`, `planner/replication` | Current |
| Keeping the source's link full | [evacuation](evacuation.md) | `planner/migration` | Partly superseded by [state-first](state-first.md) |
| Why evacuations waited under load | [loaded-evacuation](loaded-evacuation.md) | `agent/core`, `planner/migration` | Current |
| One copy, one queue and short pauses | [state-first](state-first.md) | `planner/migration` | Current |
| Compression, chunking and erasure codes | [fewer-bytes](fewer-bytes.md) | `checkpoint` | Partly superseded by [deltas](deltas.md) |
| Deltas, realigned chunks and byte planes, beside rsync, restic and borg | [deltas](deltas.md) | `checkpoint` | Current |
| Planning saves from measurements, pacing and parity | [measured-saves](measured-saves.md) | `planner/replication`, `agent/core` | Current |
| What checkpoint age the fleet can afford | [checkpoint-age](checkpoint-age.md) | `planner` | Superseded by [recovery-points](recovery-points.md), except for jobs that take no points |
| Levels of recovery points, and the price of bandwidth | [recovery-points](recovery-points.md) | `planner/replication` | Current |

## Testing

| Decision | Entry | Package | Status |
| --- | --- | --- | --- |
| The simulation checks saved work against the disks | [ground-truth](ground-truth.md) | `harness/simulation` | Current |
| Deterministic simulation | [simulation](simulation.md) | `harness/simulation` | Current |
| Simulated limits, forecasts and backplanes | [simulated-limits](simulated-limits.md) | `simulator` | Current |
| The promise checker | [history-checker](history-checker.md) | `history` | Current |
| Job events that arrive late | [late-evidence](late-evidence.md) | `history` | Current |
| What the code assumes of libraries and the kernel | [library-assumptions](library-assumptions.md) | All | Current |

## Records of runs and reviews

These describe the commits that they name.

| Subject | Entry |
| --- | --- |
| Upgrades and restores from each earlier release | [upgrade-to-0.3.0](upgrade-to-0.3.0.md) |
| The first complete commit | [baseline](baseline.md) |
| The tuned planner against that baseline | [alternating-runs](alternating-runs.md) |
| What the fault runs found | [fault-runs](fault-runs.md) |
| Checks that had been weakened | [weakened-checks](weakened-checks.md) |
| Where the time goes in the mission on 640 cells | [where-the-time-goes](where-the-time-goes.md) |
| Latency during background work | [tails](tails.md) |
| The tail of a wave with stateful jobs | [stateful-tail](stateful-tail.md) |
| 64,000 cells on 15 servers | [scale-out](scale-out.md) |
| 64,000 connections at 1.2 times the budget | [full-load](full-load.md) |
| 64,000 cells with jobs of hours | [scale-100x](scale-100x.md) |
| The cost of each command and method | [interface-timings](interface-timings.md) |
| The design review before 0.1.0 | [design-review](design-review.md) |
| The design review before 0.2.0 | [design-review-0.2.0](design-review-0.2.0.md) |
| The audit of 0.1.0 | [release-audit](release-audit.md) |
| The audit of the mechanisms after 0.1.0 | [audit-after-0.1.0](audit-after-0.1.0.md) |
| The audit of gaps, leases, devices and pipelines | [audit-out-of-contact](audit-out-of-contact.md) |
| The reported losses, run again before 0.3.0 | [reproductions-before-0.3.0](reproductions-before-0.3.0.md) |
| The reported losses, run again on 0.3.0 | [reproductions-after-0.3.0](reproductions-after-0.3.0.md) |
| The audit of 0.3.0 | [audit-of-0.3.0](audit-of-0.3.0.md) |
| Wide runs of the simulation, where features meet | [simulation-of-combined-features](simulation-of-combined-features.md) |
| Every figure of 0.1.0 | [measurements-0.1.0](measurements-0.1.0.md) |
| Every figure of 0.2.0 | [measurements-0.2.0](measurements-0.2.0.md) |
| The runs behind the figures of 0.3.0 | [measurements-0.3.0](measurements-0.3.0.md) |
| The runs behind the figures of 0.4.0 | [measurements-0.4.0](measurements-0.4.0.md) |
| The runs behind the figures of 0.5.0 | [measurements-0.5.0](measurements-0.5.0.md) |
| Whether the tests that the fixes changed are as strict | [review-of-changed-tests](review-of-changed-tests.md) |
| Whether the checks that were loosened before 0.3.0 may stay | [review-of-loosened-checks](review-of-loosened-checks.md) |
| Causes of flaky tests | [flaky-tests](flaky-tests.md) |
| Why fault runs failed on a busy host | [starved-program-runs](starved-program-runs.md) |
| Leads on inputs and guards | [leads-inputs](leads-inputs.md) |
| Leads on the ledger and on several shards | [leads-shards](leads-shards.md) |
| Weakened and contradicting promises about requests and quotas | [promises-shards](promises-shards.md) |
| Known issues of copies and moves that stay open | [open-issues-moves](open-issues-moves.md) |
| Known issues of jobs and telemetry that stay open | [open-issues-jobs](open-issues-jobs.md) |
| Known issues of overruns that stay open | [open-issues-overruns](open-issues-overruns.md) |
| Known issues of finite bandwidth, time and foresight | [open-issues-capacity](open-issues-capacity.md) |
| Findings of large runs that had no explanation | [unexplained-findings](unexplained-findings.md) |
| Weakened and contradicting promises about checkpoints and moves | [promises-moves](promises-moves.md) |
| Leads about checkpoints and moves | [leads-moves](leads-moves.md) |
| Promises about moves of programs and their power | [promises-engine](promises-engine.md) |
| Leads about jobs and the engine | [leads-engine](leads-engine.md) |
| Promises about restores | [promises-restores](promises-restores.md) |
| Leads about restores | [leads-restores](leads-restores.md) |
| Where the guarantees have conditions on quorum, time and clocks | [promises-consensus](promises-consensus.md) |
| Leads about starved servers, many sessions and memory | [leads-consensus](leads-consensus.md) |
| Promises about plans, evictions and decisions | [promises-plans](promises-plans.md) |
| Leads on the planner | [leads-plans](leads-plans.md) |

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test.

| Bug | Entry |
| --- | --- |
| Acknowledged checkpoints were abandoned on a guess | [bug-abandoned-checkpoints](bug-abandoned-checkpoints.md) |
| A restarted adapter forgot an omitted cell | [bug-adapter-forgets-omitted-cell](bug-adapter-forgets-omitted-cell.md) |
| The adapter ignored a missing file | [bug-adapter-ignores-missing-file](bug-adapter-ignores-missing-file.md) |
| Agents of a recreated cluster looked ready and ran nothing | [bug-agent-of-earlier-cluster](bug-agent-of-earlier-cluster.md) |
| An agent panicked during its shutdown, and lost a result | [bug-agent-panics-at-shutdown](bug-agent-panics-at-shutdown.md) |
| An archive stopped for good after a rotation of the authority | [bug-archive-outlasts-its-configuration](bug-archive-outlasts-its-configuration.md) |
| One hung server stopped the archive for 10 s | [bug-archive-stalls-on-hung-server](bug-archive-stalls-on-hung-server.md) |
| One unavailable shard stopped the archive of the others | [bug-archive-waits-for-every-shard](bug-archive-waits-for-every-shard.md) |
| A rate in bytes was read as bits | [bug-byte-rate-is-read-as-bits](bug-byte-rate-is-read-as-bits.md) |
| A change of `--catch-up` dropped the waiting occurrences | [bug-changed-catch-up-loses-occurrences](bug-changed-catch-up-loses-occurrences.md) |
| The clients misread a server of an earlier release | [bug-clients-misread-earlier-server](bug-clients-misread-earlier-server.md) |
| Concurrent creations exceeded the limits on schedules and webhooks | [bug-concurrent-creations-exceed-limit](bug-concurrent-creations-exceed-limit.md) |
| Cron lost times in the hour that daylight saving time omits | [bug-cron-loses-times-in-omitted-hour](bug-cron-loses-times-in-omitted-hour.md) |
| A server that was cut off refused the tokens of a new key | [bug-cut-off-server-refuses-new-tokens](bug-cut-off-server-refuses-new-tokens.md) |
| A call of the executor hung in a process pool, or raised another exception | [bug-executor-cannot-spawn](bug-executor-cannot-spawn.md) |
| A cell's fill for a gap made no progress | [bug-gap-fill-makes-no-progress](bug-gap-fill-makes-no-progress.md) |
| A gap used up the wait for a result on a faulty disk | [bug-gap-expires-result-on-faulty-disk](bug-gap-expires-result-on-faulty-disk.md) |
| A cell without heat blocked the commits of healthy cells | [bug-heatless-cell-blocks-commits](bug-heatless-cell-blocks-commits.md) |
| An hourly cron expression omitted a day without a midnight | [bug-hourly-cron-omits-day](bug-hourly-cron-omits-day.md) |
| An ingest never completed if contacts did not overlap | [bug-ingest-needs-overlapping-contacts](bug-ingest-needs-overlapping-contacts.md) |
| A lender stayed capped while its checkpoint was copied | [bug-lender-stays-capped-during-copy](bug-lender-stays-capped-during-copy.md) |
| A run that a quota held back ran its first tasks again and again | [bug-pending-run-repeats-tasks](bug-pending-run-repeats-tasks.md) |
| The archive of an earlier cluster took over the cells | [bug-earlier-archive-takes-cells](bug-earlier-archive-takes-cells.md) |
| A former replica hid the leader after a recovery | [bug-former-replica-hides-leader](bug-former-replica-hides-leader.md) |
| The executor ran edited or outdated code | [bug-executor-runs-other-code](bug-executor-runs-other-code.md) |
| A stall of a disk discarded results | [bug-disk-stall-discards-results](bug-disk-stall-discards-results.md) |
| An interrupted `umbra run` left its task running | [bug-interrupted-run-leaves-task](bug-interrupted-run-leaves-task.md) |
| An ingest for one platform accepted copies on others | [bug-platform-only-ingest-accepts-others](bug-platform-only-ingest-accepts-others.md) |
| A second ingest was dropped with the answer to the first | [bug-second-ingest-is-dropped](bug-second-ingest-is-dropped.md) |
| A restore committed a stage's only copy | [bug-restore-commits-sole-copy](bug-restore-commits-sole-copy.md) |
| A result below another execution's point never committed | [bug-result-precedes-last-version](bug-result-precedes-last-version.md) |
| A restore rejected a stage whose result was acknowledged | [bug-restore-rejects-acknowledged-stage](bug-restore-rejects-acknowledged-stage.md) |
| A restore missed a handoff that followed an inventory | [bug-restore-misses-late-handoff](bug-restore-misses-late-handoff.md) |
| A deletion returned before the archive had it | [bug-deletion-precedes-archive](bug-deletion-precedes-archive.md) |
| The restore of an older backup deleted artifacts that the newer one had | [bug-older-restore-deletes-artifacts](bug-older-restore-deletes-artifacts.md) |
| The restore of a newer source refused a cell for good | [bug-newer-restore-refuses-cell](bug-newer-restore-refuses-cell.md) |
| A restore could replace a checkpoint by another branch | [bug-restore-replaces-checkpoint](bug-restore-replaces-checkpoint.md) |
| The return of a cell placed a blocked stage | [bug-blocked-stage-is-retried](bug-blocked-stage-is-retried.md) |
| A lost update of a deadline discarded a timely result | [bug-lost-update-discards-result](bug-lost-update-discards-result.md) |
| An ingest never completed after its origin had been away | [bug-ingest-never-completes](bug-ingest-never-completes.md) |
| A suspended watch reported an outage | [bug-suspended-watch-reports-outage](bug-suspended-watch-reports-outage.md) |
| A recreated cluster deleted the data of the first | [bug-recreated-cluster-deletes-data](bug-recreated-cluster-deletes-data.md) |
| The finish of a restore deleted data that its source merely lacked | [bug-finish-deletes-unknown-data](bug-finish-deletes-unknown-data.md) |
| A forced recovery lost commits that the archive had | [bug-recovery-ignores-archive](bug-recovery-ignores-archive.md) |
| An import from a registry failed when a connection closed | [bug-registry-import-does-not-resume](bug-registry-import-does-not-resume.md) |
| The replacement of one lost server waited for the others | [bug-replacement-waits-for-lost-servers](bug-replacement-waits-for-lost-servers.md) |
| A restore of another shard lost a schedule's runs | [bug-restore-loses-scheduled-runs](bug-restore-loses-scheduled-runs.md) |
| With `--overlap skip`, a restore repeated only the first lost run | [bug-restore-skips-repeated-runs](bug-restore-skips-repeated-runs.md) |
| The way back to an earlier release lost outputs | [bug-return-to-earlier-release](bug-return-to-earlier-release.md) |
| An archive of small files was refused as too large | [bug-archive-of-small-files](bug-archive-of-small-files.md) |
| A shard without platforms kept its share of artifact names | [bug-artifacts-of-emptied-shard](bug-artifacts-of-emptied-shard.md) |
| Avoided cells kept a job on a cell in maintenance | [bug-avoided-cells-strand-job](bug-avoided-cells-strand-job.md) |
| A short outage failed a backup | [bug-backup-create-does-not-retry](bug-backup-create-does-not-retry.md) |
| A backup from a reconciliation was restored wrongly | [bug-backup-in-reconciliation](bug-backup-in-reconciliation.md) |
| A backup lacked a sealing key | [bug-backup-sealing-key](bug-backup-sealing-key.md) |
| One undecodable request failed its neighbors | [bug-bad-request-fails-batch](bug-bad-request-fails-batch.md) |
| A late deletion removed a newer artifact | [bug-call-records-are-displaced](bug-call-records-are-displaced.md) |
| An enforced cancellation wrote large specs again | [bug-cancellation-copies-large-spec](bug-cancellation-copies-large-spec.md) |
| An interrupted cancellation spared a requeued task | [bug-cancellation-spares-requeued-task](bug-cancellation-spares-requeued-task.md) |
| A cell that restarted without its sandbox or engine | [bug-cell-restarts-without-sandbox](bug-cell-restarts-without-sandbox.md) |
| A cell stayed in its platform's former shard after a restore | [bug-cell-stays-in-former-shard](bug-cell-stays-in-former-shard.md) |
| A cell that restarted without its sensor sent no data | [bug-cell-without-reading-sends-nothing](bug-cell-without-reading-sends-nothing.md) |
| The history checker could run without bound | [bug-checker-search-is-unbounded](bug-checker-search-is-unbounded.md) |
| The simulation reported a stop for a cut as a futile eviction | [bug-checker-reports-cut-as-eviction](bug-checker-reports-cut-as-eviction.md) |
| Clients did not keep their timeouts | [bug-client-timeouts](bug-client-timeouts.md) |
| An error of all clocks deleted the history | [bug-clock-error-deletes-history](bug-clock-error-deletes-history.md) |
| A forecast published during a clock error lost its cuts | [bug-clock-error-drops-forecast](bug-clock-error-drops-forecast.md) |
| A step of the wall clock prolonged a sleep in process mode | [bug-clock-step-prolongs-sleep](bug-clock-step-prolongs-sleep.md) |
| Compressed requests escaped the memory limit | [bug-compressed-requests](bug-compressed-requests.md) |
| Concurrent saves outlasted their eviction | [bug-concurrent-saves-miss-eviction](bug-concurrent-saves-miss-eviction.md) |
| A critical task was rejected for storage that it could evict | [bug-copies-lack-evictable-storage](bug-copies-lack-evictable-storage.md) |
| One flipped bit in an agent's history file cancelled a task | [bug-corrupt-history-file](bug-corrupt-history-file.md) |
| A job that had exited ran again after its agent was killed | [bug-crash-while-storing-result](bug-crash-while-storing-result.md) |
| A critical task got no quota from another shard | [bug-critical-quota-across-shards](bug-critical-quota-across-shards.md) |
| A critical task dropped a job although the quota had room for both | [bug-critical-task-ignores-free-quota](bug-critical-task-ignores-free-quota.md) |
| A recent cursor expired with a task | [bug-cursor-expires-with-task](bug-cursor-expires-with-task.md) |
| A cut discarded the result of a job that had just ended | [bug-cut-overtakes-job-end](bug-cut-overtakes-job-end.md) |
| One bad chunk on each holder destroyed an output | [bug-damaged-holders](bug-damaged-holders.md) |
| A damaged cache entry or a truncated archive reached jobs | [bug-damaged-input-cache](bug-damaged-input-cache.md) |
| A job committed truncated output after a memory kill or a full /tmp | [bug-damaged-instance-commits](bug-damaged-instance-commits.md) |
| A damaged MANIFEST revived a cancelled task | [bug-damaged-manifest-revives-task](bug-damaged-manifest-revives-task.md) |
| Damage to an incomplete fetch gave jobs a wrong input | [bug-damaged-partial-input-reaches-job](bug-damaged-partial-input-reaches-job.md) |
| Damage in a workspace replaced intact copies | [bug-damaged-working-copy](bug-damaged-working-copy.md) |
| The dashboard showed what was not so | [bug-dashboard-statements](bug-dashboard-statements.md) |
| A server exchanged data with a revoked agent | [bug-data-to-revoked-agent](bug-data-to-revoked-agent.md) |
| A dead server let the last known live one be removed | [bug-dead-server-passes-removal-check](bug-dead-server-passes-removal-check.md) |
| A dead shard froze the quota shares of the others | [bug-dead-shard-freezes-quota-shares](bug-dead-shard-freezes-quota-shares.md) |
| A new decision erased a scheduled eviction | [bug-decision-erases-eviction](bug-decision-erases-eviction.md) |
| A decoding error returned a secret to its sender | [bug-decoding-error-quotes-secret](bug-decoding-error-quotes-secret.md) |
| A job that lost its quota stayed deferred past its deadline | [bug-deferral-without-timer](bug-deferral-without-timer.md) |
| A delayed call hit a later task after the shards had changed | [bug-delayed-call-after-resharding](bug-delayed-call-after-resharding.md) |
| A delayed cancellation or denial undid a requeue | [bug-delayed-call-undoes-requeue](bug-delayed-call-undoes-requeue.md) |
| Reading finished dependencies stopped a shard | [bug-dependency-lookup-stalls-shard](bug-dependency-lookup-stalls-shard.md) |
| /dev/shm was /tmp | [bug-dev-shm-is-tmp](bug-dev-shm-is-tmp.md) |
| A slow O_DIRECT write left torn data in every later checkpoint | [bug-direct-write-tears-checkpoints](bug-direct-write-tears-checkpoints.md) |
| Another publisher locked a cell's hardware out | [bug-displaced-publisher](bug-displaced-publisher.md) |
| Downloads went to the wrong file, or to none | [bug-download-destinations](bug-download-destinations.md) |
| A download omitted empty output directories | [bug-download-omits-empty-directories](bug-download-omits-empty-directories.md) |
| A drain stopped jobs of other platforms in their checkpoint calls | [bug-drain-blocks-checkpoint-call](bug-drain-blocks-checkpoint-call.md) |
| A drain fenced a job whose target could not unpack its input | [bug-drain-fences-job-without-inputs](bug-drain-fences-job-without-inputs.md) |
| A drain stopped an overrunning job that had no target | [bug-drain-stops-overrunning-job](bug-drain-stops-overrunning-job.md) |
| A revoked timeout changed the modes of a running job's files | [bug-failure-files-change-live-job](bug-failure-files-change-live-job.md) |
| A job that ignored a full disk committed its damaged state | [bug-full-disk-damages-state](bug-full-disk-damages-state.md) |
| A sensor gap stopped a job with a stop signal for the rest of its move | [bug-hold-outlasts-sensor-gap](bug-hold-outlasts-sensor-gap.md) |
| A kill for the host's memory used the job's attempt | [bug-host-memory-kill-is-blamed-on-job](bug-host-memory-kill-is-blamed-on-job.md) |
| A job read an input that was damaged after its staging | [bug-input-damaged-after-staging](bug-input-damaged-after-staging.md) |
| A drain moved a job without its stop signal, or too late for its deadline | [bug-move-skips-stop-signal](bug-move-skips-stop-signal.md) |
| A maintenance got a job rejected that would have ended before it | [bug-maintenance-rejects-earlier-job](bug-maintenance-rejects-earlier-job.md) |
| An image's LD_PRELOAD broke every `umbra job` command | [bug-preload-breaks-job-commands](bug-preload-breaks-job-commands.md) |
| A revoked agent blocked the rotation of the authority | [bug-revoked-agent-blocks-rotation](bug-revoked-agent-blocks-rotation.md) |
| An import waited for good on a stalled response | [bug-s3-import-hangs-on-stall](bug-s3-import-hangs-on-stall.md) |
| An object that marks a directory made an artifact unusable | [bug-s3-marker-breaks-artifact](bug-s3-marker-breaks-artifact.md) |
| One tenant's large runs delayed every schedule | [bug-schedules-delay-other-tenants](bug-schedules-delay-other-tenants.md) |
| The simulator refused agents of another release | [bug-simulator-refuses-later-agents](bug-simulator-refuses-later-agents.md) |
| A delayed call that had changed nothing undid a later call | [bug-unchanged-call-undoes-later-call](bug-unchanged-call-undoes-later-call.md) |
| A webhook ignored `Retry-After` | [bug-webhook-ignores-retry-after](bug-webhook-ignores-retry-after.md) |
| A window after a maintenance started on a lost cell | [bug-window-starts-on-lost-cell](bug-window-starts-on-lost-cell.md) |
| A stopped job kept its decision while its cell's answer waited | [bug-saturated-leader-delays-stop](bug-saturated-leader-delays-stop.md) |
| A report counted other platforms' gaps in a cut's acknowledgement | [bug-cut-acknowledgement-counts-other-gaps](bug-cut-acknowledgement-counts-other-gaps.md) |
| A short cut suspended a job for the rest of its evacuation | [bug-short-cut-stalls-moving-job](bug-short-cut-stalls-moving-job.md) |
| A cut that ended during a move cost a job its work or its deadline | [bug-cut-stalls-move](bug-cut-stalls-move.md) |
| A wait for the device quota evicted jobs without a device | [bug-device-quota-evicts-other-jobs](bug-device-quota-evicts-other-jobs.md) |
| A job that no other cell could run was relocated | [bug-relocation-drops-immovable-job](bug-relocation-drops-immovable-job.md) |
| An update suspended a job on lent power | [bug-critical-update-suspends-borrower](bug-critical-update-suspends-borrower.md) |
| An eviction went on for a task that had left or lost its rank | [bug-eviction-outlives-its-cause](bug-eviction-outlives-its-cause.md) |
| A renewed window preempted jobs for a start that it did not take | [bug-window-preempts-again](bug-window-preempts-again.md) |
| A requeued critical task was rejected behind lower ranks | [bug-critical-task-loses-to-lower-rank](bug-critical-task-loses-to-lower-rank.md) |
| A call from before the stop signal used up the grace period | [bug-call-uses-up-grace-period](bug-call-uses-up-grace-period.md) |
| An overrun lost its quota and its work near a gap | [bug-gap-evicts-overrun-unsaved](bug-gap-evicts-overrun-unsaved.md) |
| A lease that begins shortly before a window has no time to save | [bug-short-lease-loses-work](bug-short-lease-loses-work.md) |
| A window that awaited its memory stayed deferred too near its deadline | [bug-window-awaits-vacancy-too-long](bug-window-awaits-vacancy-too-long.md) |
| Every move reserves its own grace period | [saves-in-one-place](saves-in-one-place.md) |
| A stop reserve got a task rejected that fitted an idle cell | [bug-stop-reserve-rejects-fitting-task](bug-stop-reserve-rejects-fitting-task.md) |
| A rebalancing discarded work just before the job would have had power | [bug-move-skips-power-wait](bug-move-skips-power-wait.md) |
| A task with slack evicted an overrun unsaved | [bug-eviction-ignores-slack](bug-eviction-ignores-slack.md) |
| A move kept a task accepted past its deadline | [bug-move-outlasts-deadline](bug-move-outlasts-deadline.md) |
| The abort of a move at its deadline discarded a signalled job's save | [bug-deadline-abort-discards-save](bug-deadline-abort-discards-save.md) |
| A maintenance began before the results of its jobs had left | [bug-maintenance-strands-results](bug-maintenance-strands-results.md) |
| A slow move for an announced cut was never aborted | [bug-announced-cut-stalls-move](bug-announced-cut-stalls-move.md) |
| A short cut during a drain discarded a job's unsaved work | [bug-short-cut-discards-grace-period](bug-short-cut-discards-grace-period.md) |
| A drain's wait for power cost a task its deadline | [bug-power-wait-costs-deadline](bug-power-wait-costs-deadline.md) |
| A job was paused when its reservation ended during a move | [bug-move-stalls-overrunning-job](bug-move-stalls-overrunning-job.md) |
| The logs of old instances were dropped without a notice | [bug-dropped-logs-have-no-notice](bug-dropped-logs-have-no-notice.md) |
| A future conflict interrupted a job at once | [bug-early-interruption](bug-early-interruption.md) |
| A change of leader lost notices | [bug-election-loses-notices](bug-election-loses-notices.md) |
| Repeated notices evicted earlier ones | [bug-election-repeats-notices](bug-election-repeats-notices.md) |
| Each election postponed the withdrawal of a missed rise | [bug-elections-postpone-limits](bug-elections-postpone-limits.md) |
| An empty filter cancelled every task | [bug-empty-filter](bug-empty-filter.md) |
| An ended job kept its memory from a critical booking | [bug-ended-job-holds-memory](bug-ended-job-holds-memory.md) |
| The engine ignored the timeout of an accept | [bug-engine-accept-ignores-timeout](bug-engine-accept-ignores-timeout.md) |
| The default mode changed the results of ordinary programs | [bug-engine-changes-results](bug-engine-changes-results.md) |
| The engine gave a thread old floating-point registers | [bug-engine-loses-floating-point-state](bug-engine-loses-floating-point-state.md) |
| A pause of the engine prolonged a poll | [bug-engine-pause-prolongs-poll](bug-engine-pause-prolongs-poll.md) |
| A peek in the engine repeated bytes | [bug-engine-peek-repeats-bytes](bug-engine-peek-repeats-bytes.md) |
| A pause of the engine gave a signal to the wrong thread | [bug-engine-signal-reaches-other-thread](bug-engine-signal-reaches-other-thread.md) |
| An eviction discarded the result of a job that had just ended | [bug-eviction-overtakes-job-end](bug-eviction-overtakes-job-end.md) |
| Some evictions gave a job no time to save | [bug-eviction-without-save](bug-eviction-without-save.md) |
| A job that had succeeded was moved, timed out or rejected | [bug-exit-known-too-late](bug-exit-known-too-late.md) |
| A failed call dropped the staged outputs | [bug-failed-call-drops-outputs](bug-failed-call-drops-outputs.md) |
| A failed sync and a restart damaged the log | [bug-failed-sync-damages-log](bug-failed-sync-damages-log.md) |
| A failed save in process mode denied a later commit, and cost an attempt | [bug-failed-save-costs-attempt](bug-failed-save-costs-attempt.md) |
| A save on a nearly full disk reported a nil pointer dereference | [bug-engine-hides-full-disk](bug-engine-hides-full-disk.md) |
| A failed task's outputs lacked their empty directories | [bug-failed-task-drops-empty-directories](bug-failed-task-drops-empty-directories.md) |
| Repair kept a receiver that could reach no holder | [bug-failing-fetch-never-replaced](bug-failing-fetch-never-replaced.md) |
| A new leader left a quota share unused | [bug-failover-strands-quota-share](bug-failover-strands-quota-share.md) |
| A server of 0.1.0 dropped fields of a request | [bug-fields-dropped-by-old-server](bug-fields-dropped-by-old-server.md) |
| A job lost its FIFO when it left process mode | [bug-fifo-lost-with-image](bug-fifo-lost-with-image.md) |
| The specs of finished tasks stayed in memory | [bug-finished-specs-stay-in-memory](bug-finished-specs-stay-in-memory.md) |
| A forecast's fall lifted an observed cut | [bug-forecast-fall-lifts-cut](bug-forecast-fall-lifts-cut.md) |
| A former publisher took a cell from its successor | [bug-former-publisher-takes-cell](bug-former-publisher-takes-cell.md) |
| A former sole voter on an old disk started a second history | [bug-former-sole-voter-forks](bug-former-sole-voter-forks.md) |
| A deletion that outlasted its key removed a later upload | [bug-late-deletion-outlasts-key](bug-late-deletion-outlasts-key.md) |
| A receipt counted a copy that was damaged beneath the page cache | [bug-copies-verified-in-cache](bug-copies-verified-in-cache.md) |
| Submissions stayed on a server that was cut off | [bug-batch-stays-on-cut-off-server](bug-batch-stays-on-cut-off-server.md) |
| One crash after two replacements stranded every node | [bug-replacements-strand-nodes](bug-replacements-strand-nodes.md) |
| A server that lost its disk in a power loss could not return | [bug-lost-credentials-block-election](bug-lost-credentials-block-election.md) |
| A handoff started a job on a cell that had left service | [bug-handoff-to-drained-cell](bug-handoff-to-drained-cell.md) |
| A late measurement of inputs dropped earlier logs | [bug-late-measurement-drops-logs](bug-late-measurement-drops-logs.md) |
| A task is planned before its unpacked size is known | [bug-late-measurement-of-inputs](bug-late-measurement-of-inputs.md) |
| A shard without a share admits a task of 1 mW | [bug-least-share-admits-a-milliwatt](bug-least-share-admits-a-milliwatt.md) |
| The padding of profiles exceeded the energy quota | [bug-padding-exceeds-energy-quota](bug-padding-exceeds-energy-quota.md) |
| A quota deadlocked for want of 1 mW | [bug-least-share-deadlocks-quota](bug-least-share-deadlocks-quota.md) |
| A drain refuses a cell on which the job could start | [bug-move-needs-more-unpacked-storage](bug-move-needs-more-unpacked-storage.md) |
| An outage lost a quota share that was between two shards | [bug-outage-loses-quota-share](bug-outage-loses-quota-share.md) |
| An overrunning job was fenced without its signal or a save | [bug-overrun-fenced-without-save](bug-overrun-fenced-without-save.md) |
| A pause ended the timed waits of a process with threads | [bug-pause-ends-timed-waits](bug-pause-ends-timed-waits.md) |
| A pause prolonged the timeout of select | [bug-pause-prolongs-select](bug-pause-prolongs-select.md) |
| A pause restarted a socket's timeout | [bug-pause-restarts-socket-timeout](bug-pause-restarts-socket-timeout.md) |
| A pause shortened message calls | [bug-pause-shortens-message-calls](bug-pause-shortens-message-calls.md) |
| A pause shortened a peek | [bug-pause-shortens-peek](bug-pause-shortens-peek.md) |
| A stopped job on a silent platform was decided after its deadline | [bug-pending-stop-on-silent-platform](bug-pending-stop-on-silent-platform.md) |
| A batch pipeline kept the quota from a standard task | [bug-pipeline-keeps-quota](bug-pipeline-keeps-quota.md) |
| An overrunning job kept its quota from a waiting task | [bug-overrun-keeps-quota](bug-overrun-keeps-quota.md) |
| An overrunning job restarted every second | [bug-overrun-restart-loop](bug-overrun-restart-loop.md) |
| An overrunning job got half of its grace period | [bug-late-overrun-signal](bug-late-overrun-signal.md) |
| A resumed overrunning job got its stop signal too late | [bug-resumed-overrun-misses-save-time](bug-resumed-overrun-misses-save-time.md) |
| An overrunning job was stopped for a booking after its deadline | [bug-overrun-yields-to-late-booking](bug-overrun-yields-to-late-booking.md) |
| A critical task dropped the wrong job on two shards | [bug-quota-victim-order](bug-quota-victim-order.md) |
| Jobs of two shards saved one after the other for a critical task | [bug-serial-quota-saves](bug-serial-quota-saves.md) |
| A holder with a stalled disk kept its transfers open | [bug-stalled-holder-keeps-transfer-open](bug-stalled-holder-keeps-transfer-open.md) |
| A task starts on a shard that its cancellation has not reached | [bug-start-overtakes-cancellation](bug-start-overtakes-cancellation.md) |
| A window 10 minutes ahead stopped an overrunning job | [bug-distant-window-stops-overrun](bug-distant-window-stops-overrun.md) |
| A requeued critical task took no quota | [bug-requeued-critical-takes-no-quota](bug-requeued-critical-takes-no-quota.md) |
| A task that needed the quota and the memory of one job never started | [bug-quota-victim-loses-scheduled-eviction](bug-quota-victim-loses-scheduled-eviction.md) |
| An overrunning job got an accepted task rejected | [bug-overrun-takes-memory-of-booking](bug-overrun-takes-memory-of-booking.md) |
| Tasks went to a shard whose next contact was too late | [bug-task-goes-to-shard-with-late-contact](bug-task-goes-to-shard-with-late-contact.md) |
| An upload kept a holder that had failed | [bug-upload-keeps-failed-holder](bug-upload-keeps-failed-holder.md) |
| A window evicted overrunning jobs whose memory it did not need | [bug-window-evicts-unrelated-overruns](bug-window-evicts-unrelated-overruns.md) |
| A window evicted a job, and then did not start | [bug-window-evicts-without-starting](bug-window-evicts-without-starting.md) |
| Overrunning jobs stopped each other in turn under an energy quota | [bug-overruns-cycle-under-energy-quota](bug-overruns-cycle-under-energy-quota.md) |
| Overrunning jobs stopped each other in turn for the power of a cell | [bug-overruns-cycle-for-power](bug-overruns-cycle-for-power.md) |
| A task with `max_duration` was rejected behind an overrunning job | [bug-lost-overrun-mark-survives-update](bug-lost-overrun-mark-survives-update.md) |
| A job that lost an overrun ignored a free window on another cell | [bug-marked-job-tries-no-other-cell](bug-marked-job-tries-no-other-cell.md) |
| A batch task that did not start idled an overrunning job | [bug-batch-waiter-idles-overrun](bug-batch-waiter-idles-overrun.md) |
| A distant window took the quota of a suspendable overrunning job | [bug-distant-window-takes-quota-at-extension-end](bug-distant-window-takes-quota-at-extension-end.md) |
| A job that lost an overrun preempted nothing on other cells | [bug-overrun-hides-preemption](bug-overrun-hides-preemption.md) |
| An overrunning job kept a waiter from reserving, and tasks were rejected | [bug-unreserved-waiter-is-rejected](bug-unreserved-waiter-is-rejected.md) |
| A critical job that lost its overrun evicted a job too late to finish | [bug-last-window-eviction-is-futile](bug-last-window-eviction-is-futile.md) |
| A job that lost an overrun stopped a job whose overrun began | [bug-lost-overrun-stops-beginning-overrun](bug-lost-overrun-stops-beginning-overrun.md) |
| An overrunning job restarted every second before its eviction | [bug-overrun-restarts-before-eviction](bug-overrun-restarts-before-eviction.md) |
| The quota of an overrun went to a stopped job, and not to its claimant | [bug-overrun-claim-feeds-stopped-job](bug-overrun-claim-feeds-stopped-job.md) |
| Any waiting task paused an overrunning job for the rest of its move | [bug-waiter-stalls-moving-overrun](bug-waiter-stalls-moving-overrun.md) |
| A suspended overrunning job never regained its quota | [bug-suspended-overrun-lacks-share](bug-suspended-overrun-lacks-share.md) |
| A restarted overrun lost half of a grace period that fitted | [bug-restarted-overrun-loses-grace](bug-restarted-overrun-loses-grace.md) |
| An overrunning job that may not be suspended kept its quota | [bug-unsuspendable-overrun-keeps-quota](bug-unsuspendable-overrun-keeps-quota.md) |
| A critical task preferred victims of its own shard | [bug-quota-victims-prefer-own-shard](bug-quota-victims-prefer-own-shard.md) |
| No quota share moved while shard 0 was down | [bug-quota-shares-need-shard-0](bug-quota-shares-need-shard-0.md) |
| A takeover of the shares reverted a quota | [bug-takeover-reverts-quota](bug-takeover-reverts-quota.md) |
| An overrunning job lost its power during a save for quota | [bug-quota-save-ends-with-extension](bug-quota-save-ends-with-extension.md) |
| A job that resumed as its move began got no stop signal | [bug-resumed-job-moves-without-signal](bug-resumed-job-moves-without-signal.md) |
| A job on a degraded cell lost its power within its grace period | [bug-degraded-save-ends-with-reservation](bug-degraded-save-ends-with-reservation.md) |
| An overrunning job stayed suspended on an idle cell | [bug-overrun-stays-suspended-on-idle-cell](bug-overrun-stays-suspended-on-idle-cell.md) |
| A critical job that lost an overrun stopped another one for quota | [bug-marked-job-stops-overrun-for-quota](bug-marked-job-stops-overrun-for-quota.md) |
| A shard's failover made a critical task drop a job | [bug-short-shard-outage-drops-job](bug-short-shard-outage-drops-job.md) |
| A stop reserve defers the next task as unlikely | [bug-stop-reserve-defers-next-task](bug-stop-reserve-defers-next-task.md) |
| A postponed lease kept its decision | [bug-postponed-lease-keeps-decision](bug-postponed-lease-keeps-decision.md) |
| A preemption for power fenced a job without a save | [bug-power-preemption-skips-save](bug-power-preemption-skips-save.md) |
| Some ways to take a job's quota skipped or repeated its save | [bug-quota-taken-without-save](bug-quota-taken-without-save.md) |
| Any refusal let a cell unpack without a reservation | [bug-refused-unpacking-report](bug-refused-unpacking-report.md) |
| A former sole voter outside its group led alone | [bug-removed-sole-voter-leads-alone](bug-removed-sole-voter-leads-alone.md) |
| A full disk deleted saved log lines, and hid the lost ones | [bug-full-disk-deletes-logs](bug-full-disk-deletes-logs.md) |
| A full disk hid the success of a job in process mode | [bug-full-disk-hides-process-exit](bug-full-disk-hides-process-exit.md) |
| A full disk failed the request for the epoch in process mode | [bug-full-disk-fails-epoch-request](bug-full-disk-fails-epoch-request.md) |
| A job that filled /tmp got no larger retry on a cell without cgroups | [bug-full-scratch-hides-memory-failure](bug-full-scratch-hides-memory-failure.md) |
| A forecast of only future steps lifted an observed cut | [bug-future-steps-lift-observed-cut](bug-future-steps-lift-observed-cut.md) |
| One job's grace period restarted other jobs before a maintenance | [bug-grace-period-moves-other-jobs](bug-grace-period-moves-other-jobs.md) |
| Grace periods in sequence outlasted a maintenance drain | [bug-grace-periods-outlast-drain](bug-grace-periods-outlast-drain.md) |
| A cancellation by filter needed shard 0 | [bug-group-cancellation-needs-first-shard](bug-group-cancellation-needs-first-shard.md) |
| New groups went to a shard without cells | [bug-group-on-shard-without-cells](bug-group-on-shard-without-cells.md) |
| State that left a failing cell had one healthy copy, and was never acknowledged | [bug-handoff-with-one-copy](bug-handoff-with-one-copy.md) |
| A revoked token completed a call that it had opened earlier | [bug-held-call](bug-held-call.md) |
| The history limit outlasted the retention on an idle shard | [bug-history-limit-on-idle-shard](bug-history-limit-on-idle-shard.md) |
| Holders of 0.1.0 stalled the jobs of upgraded cells | [bug-holders-of-earlier-release](bug-holders-of-earlier-release.md) |
| Freed capacity stayed idle behind blocked waiters | [bug-idle-behind-blocked-waiters](bug-idle-behind-blocked-waiters.md) |
| Idle connections blocked the job socket | [bug-idle-job-connections](bug-idle-job-connections.md) |
| An image with a file below an absolute symlink failed its task | [bug-image-file-below-absolute-symlink](bug-image-file-below-absolute-symlink.md) |
| An image with 21,000 top-level files was blamed on cells | [bug-image-with-many-top-level-files](bug-image-with-many-top-level-files.md) |
| Tasks went to cells that could not run them | [bug-ineligible-cells](bug-ineligible-cells.md) |
| An instance could start in its predecessor's directory | [bug-inherited-job-directory](bug-inherited-job-directory.md) |
| An interrupted cancellation skipped a shard | [bug-interrupted-cancellation](bug-interrupted-cancellation.md) |
| A server led after an interrupted recovery | [bug-interrupted-recovery](bug-interrupted-recovery.md) |
| One bad sensor value hid the cuts of all cells | [bug-invalid-telemetry-value](bug-invalid-telemetry-value.md) |
| `umbra` did not run in an image without glibc | [bug-job-command-in-images](bug-job-command-in-images.md) |
| A job did not run until its scheduled eviction | [bug-job-idle-before-eviction](bug-job-idle-before-eviction.md) |
| A used join token readmitted a revoked node | [bug-join-after-revocation](bug-join-after-revocation.md) |
| An upgrade failed an accepted job with many small files | [bug-accepted-job-exceeds-new-state-limit](bug-accepted-job-exceeds-new-state-limit.md) |
| A revocation spared a join token of an earlier release | [bug-old-join-token-survives-revocation](bug-old-join-token-survives-revocation.md) |
| The upgrade steps omitted the command line that takes backups | [bug-old-cli-cannot-back-up](bug-old-cli-cannot-back-up.md) |
| An upgrade that replaces every server can strand the agents | [bug-replacing-old-servers-strands-agents](bug-replacing-old-servers-strands-agents.md) |
| The records of join tokens were never deleted | [bug-join-token-records-stay](bug-join-token-records-stay.md) |
| No watch could pass a commit of over 64 MiB | [bug-large-commit-blocks-watch](bug-large-commit-blocks-watch.md) |
| Each update copied a large spec on every server | [bug-updates-copy-large-spec](bug-updates-copy-large-spec.md) |
| Large specs kept a schedule from its agent, and blocked a drain | [bug-large-specs-wedge-cell](bug-large-specs-wedge-cell.md) |
| A late capture revived a cancelled task after a restore | [bug-late-capture-revives-cancelled-task](bug-late-capture-revives-cancelled-task.md) |
| A task whose exit was credited late could not be requeued | [bug-late-exit-cannot-be-requeued](bug-late-exit-cannot-be-requeued.md) |
| A job that started late could not finish during an outage | [bug-late-start-not-reported](bug-late-start-not-reported.md) |
| An image lost a file behind a symlink that its layer removed | [bug-layer-follows-removed-symlink](bug-layer-follows-removed-symlink.md) |
| A leader that cells could not reach fenced them | [bug-leader-cut-off-from-cells](bug-leader-cut-off-from-cells.md) |
| A task was called unlikely during a short maintenance | [bug-maintenance-marks-task-unlikely](bug-maintenance-marks-task-unlikely.md) |
| A second silent server delayed a relayed session until the fence | [bug-relay-after-fence](bug-relay-after-fence.md) |
| A leader with a damaged store kept leading | [bug-leader-with-damaged-store](bug-leader-with-damaged-store.md) |
| A task of 0.1.0 repeated its output after a move | [bug-legacy-task-repeats-output](bug-legacy-task-repeats-output.md) |
| Logs had gaps without a notice | [bug-log-gaps-without-notice](bug-log-gaps-without-notice.md) |
| A later instance hid the loss of an earlier one's logs | [bug-later-instance-hides-log-gap](bug-later-instance-hides-log-gap.md) |
| Downloads misread `tail=0` and an empty `--output`, and named directories in two ways | [bug-download-arguments](bug-download-arguments.md) |
| A result that was damaged before its replication repeated the job | [bug-damaged-result-repeats-job](bug-damaged-result-repeats-job.md) |
| A short full disk prevented the repair of a damaged result | [bug-full-disk-defeats-result-repair](bug-full-disk-defeats-result-repair.md) |
| Logs hung on a cell with limits of zero | [bug-logs-hang-without-heat](bug-logs-hang-without-heat.md) |
| A cut late in a long forecast stopped a shard | [bug-long-forecast-cut-stalls-shard](bug-long-forecast-cut-stalls-shard.md) |
| The listing of a large state exhausted a server, and could not be received | [bug-long-state-listing](bug-long-state-listing.md) |
| The loss of every copy failed a job that was still running | [bug-lost-copies-fail-running-job](bug-lost-copies-fail-running-job.md) |
| A lowered retention left unreachable results on the cells | [bug-lower-retention-frees-nothing](bug-lower-retention-frees-nothing.md) |
| A lowered quota refused the update of a running job | [bug-lowered-quota-refuses-update](bug-lowered-quota-refuses-update.md) |
| A maintenance drain began too late for a save, and revoked accepted windows | [bug-maintenance-drain-lead](bug-maintenance-drain-lead.md) |
| Maintenance of most cells left one copy | [bug-maintenance-leaves-one-copy](bug-maintenance-leaves-one-copy.md) |
| A maintenance drain revoked windows outside the maintenance | [bug-maintenance-revokes-windows](bug-maintenance-revokes-windows.md) |
| A clock error of most servers rejected tasks for good | [bug-majority-clock-error](bug-majority-clock-error.md) |
| A clock error that recurred was followed at once | [bug-repeated-clock-error](bug-repeated-clock-error.md) |
| After a step of the clocks, a task stayed pending past its new deadline | [bug-hold-outlasts-new-deadline](bug-hold-outlasts-new-deadline.md) |
| A planned gap aborted the copy of an upload, or discarded its parts | [bug-gap-restarts-upload](bug-gap-restarts-upload.md) |
| A held clock step stalled its shard, or was followed too early | [bug-held-clock-step](bug-held-clock-step.md) |
| Restarts in turn lost a held clock step | [bug-restarts-lose-held-clock-step](bug-restarts-lose-held-clock-step.md) |
| Interruptions used up the restarts for a nearly full disk | [bug-restarts-share-one-count](bug-restarts-share-one-count.md) |
| Task files were misread without a message | [bug-misread-task-files](bug-misread-task-files.md) |
| No copy counted as missing while a disk was being replaced | [bug-missing-copy-count](bug-missing-copy-count.md) |
| A move changed the inode numbers of a job's files | [bug-move-changes-inodes](bug-move-changes-inodes.md) |
| A move kept a target that corrupted what it forwarded | [bug-move-keeps-faulty-target](bug-move-keeps-faulty-target.md) |
| A move started a job on a cordoned cell | [bug-move-onto-cordoned-cell](bug-move-onto-cordoned-cell.md) |
| A move stranded a loopback connection | [bug-move-strands-connect](bug-move-strands-connect.md) |
| A move to a wiped disk kept a task from finishing | [bug-move-to-wiped-disk-holds-task](bug-move-to-wiped-disk-holds-task.md) |
| A move fenced the only instance that could run | [bug-move-without-usable-image](bug-move-without-usable-image.md) |
| A new shard refused tenants below their quotas | [bug-new-shard-without-quota](bug-new-shard-without-quota.md) |
| A forecast lifted an observed cut | [bug-observed-cut-during-ramp](bug-observed-cut-during-ramp.md) |
| A requeue resumed behind the outputs of an earlier agent's result | [bug-old-agent-result-is-requeued](bug-old-agent-result-is-requeued.md) |
| A holder of an earlier release hid empty directories | [bug-old-holder-hides-empty-directories](bug-old-holder-hides-empty-directories.md) |
| A consumer of many files took minutes to start during an upgrade | [bug-old-holder-stalls-consumer](bug-old-holder-stalls-consumer.md) |
| A resumed watch showed old revisions with a later spec | [bug-old-revision-with-later-spec](bug-old-revision-with-later-spec.md) |
| A requeue hid the earlier verdicts | [bug-only-last-verdict](bug-only-last-verdict.md) |
| The oscillation rule rejected tasks on an idle fleet | [bug-oscillation-rejects-tasks](bug-oscillation-rejects-tasks.md) |
| The outlook of a started task followed only its reservation | [bug-outlook-of-started-task](bug-outlook-of-started-task.md) |
| Directories in outputs were refused, dropped or uncharged | [bug-output-directories](bug-output-directories.md) |
| A version held outputs that its state did not cover | [bug-outputs-ahead-of-state](bug-outputs-ahead-of-state.md) |
| The planner extended an overrunning job without end | [bug-overrun-extension-loop](bug-overrun-extension-loop.md) |
| A refused array kept some of its tasks | [bug-partial-arrays](bug-partial-arrays.md) |
| A drain dropped the only partner point of a job that overran | [bug-partner-point-of-overrunning-job](bug-partner-point-of-overrunning-job.md) |
| Some paths to capacity ignored quotas and priorities | [bug-paths-without-quota](bug-paths-without-quota.md) |
| A pause ended a blocked write with a short count | [bug-pause-shortens-calls](bug-pause-shortens-calls.md) |
| A shard whose clock was ahead deleted a pinned input | [bug-pin-and-shard-clock](bug-pin-and-shard-clock.md) |
| A plan asked another shard than its submission | [bug-plan-uses-other-shard](bug-plan-uses-other-shard.md) |
| The maintenance of a whole platform stranded its jobs | [bug-platform-maintenance-strands-jobs](bug-platform-maintenance-strands-jobs.md) |
| A pointer expired before its task | [bug-pointer-expires-before-task](bug-pointer-expires-before-task.md) |
| A pointer expired while its owner was down | [bug-pointer-expires-during-outage](bug-pointer-expires-during-outage.md) |
| Pointers to unfinished tasks counted as history | [bug-pointers-count-as-history](bug-pointers-count-as-history.md) |
| ps showed the secrets of a job in process mode | [bug-process-list-shows-secrets](bug-process-list-shows-secrets.md) |
| A publication to several shards gave a wrong answer | [bug-publication-across-shards](bug-publication-across-shards.md) |
| A forked Python client returned another process's task | [bug-python-fork](bug-python-fork.md) |
| A Python spec did not keep its arguments | [bug-python-spec-arguments](bug-python-spec-arguments.md) |
| A Python watch dropped the later parts of a large commit | [bug-python-watch-drops-commit-parts](bug-python-watch-drops-commit-parts.md) |
| Sockets in flight escaped the memory limit | [bug-queued-socket-memory](bug-queued-socket-memory.md) |
| A quota preemption erased a scheduled eviction | [bug-quota-preemption-erases-eviction](bug-quota-preemption-erases-eviction.md) |
| A quota preemption fenced a job without its stop signal | [bug-quota-preemption-skips-save](bug-quota-preemption-skips-save.md) |
| Quotas and shares held back tasks that fit | [bug-quota-rejects-fitting-tasks](bug-quota-rejects-fitting-tasks.md) |
| A raised safety share rejected waiting tasks | [bug-raised-safety-share](bug-raised-safety-share.md) |
| A rebalance during a restore duplicated tasks | [bug-rebalance-during-restore](bug-rebalance-during-restore.md) |
| A forced recovery forked the directory | [bug-recovery-forks-directory](bug-recovery-forks-directory.md) |
| A late server lost its removal of a server | [bug-recovery-revives-removed-server](bug-recovery-revives-removed-server.md) |
| A join between two recoveries used up its token | [bug-refused-join-uses-token](bug-refused-join-uses-token.md) |
| A dead server's error hid the reason for a refusal | [bug-connection-error-hides-refusal](bug-connection-error-hides-refusal.md) |
| A new shard was given a revoked server | [bug-new-shard-selects-revoked-server](bug-new-shard-selects-revoked-server.md) |
| A backup from before a recovery revived a revoked token | [bug-restore-after-recovery-revives-token](bug-restore-after-recovery-revives-token.md) |
| A second restore refused every request | [bug-second-restore-fences-requests](bug-second-restore-fences-requests.md) |
| A task ran with another artifact of its input's name | [bug-recovery-replaces-input](bug-recovery-replaces-input.md) |
| A recovery of shard 0 made a healthy shard delete tasks | [bug-recovery-reverts-retention](bug-recovery-reverts-retention.md) |
| A refused submission chose its group's shard | [bug-refusal-chooses-shard](bug-refusal-chooses-shard.md) |
| A refused array added tasks | [bug-refused-array-adds-tasks](bug-refused-array-adds-tasks.md) |
| A refused cancellation took effect later | [bug-refused-cancellation-takes-effect](bug-refused-cancellation-takes-effect.md) |
| The adapter never published the cut of a refused entry | [bug-refused-entry-hides-cut](bug-refused-entry-hides-cut.md) |
| A repeated submission blocked the deletion of an artifact | [bug-repeated-submission-blocks-deletion](bug-repeated-submission-blocks-deletion.md) |
| The successor of a replaced publisher could be locked out | [bug-replaced-publisher-locked-out](bug-replaced-publisher-locked-out.md) |
| Replicas kept different tasks after a change of the retention | [bug-replicas-expire-differently](bug-replicas-expire-differently.md) |
| The restore's report called known outcomes unknown | [bug-report-hides-known-outcomes](bug-report-hides-known-outcomes.md) |
| The scenario report misstated cuts and pauses | [bug-report-misstates-cuts-and-pauses](bug-report-misstates-cuts-and-pauses.md) |
| A request ID without a task stayed tied to one shard | [bug-request-id-tied-to-shard](bug-request-id-tied-to-shard.md) |
| A requeue counted lost work as done | [bug-requeue-counts-lost-work](bug-requeue-counts-lost-work.md) |
| A requeue estimates the last possible start | [bug-requeue-misstates-start](bug-requeue-misstates-start.md) |
| A requeue was refused after an upgrade | [bug-requeue-refused-after-upgrade](bug-requeue-refused-after-upgrade.md) |
| A requeued job produced its committed outputs again | [bug-requeue-repeats-outputs](bug-requeue-repeats-outputs.md) |
| A requeue bypassed the pause and the approval | [bug-requeue-skips-admission](bug-requeue-skips-admission.md) |
| A requeued task continued on another input | [bug-requeue-with-replaced-input](bug-requeue-with-replaced-input.md) |
| A reset during a drain discarded the recovery point | [bug-reset-during-drain](bug-reset-during-drain.md) |
| A running majority elects no leader after restarts | [bug-restart-stalls-majority](bug-restart-stalls-majority.md) |
| A restarted job took memory that it had released | [bug-restarted-ended-job-overcommits-memory](bug-restarted-ended-job-overcommits-memory.md) |
| Restarts alternated between two faulty cells | [bug-restarts-alternate-between-faulty-cells](bug-restarts-alternate-between-faulty-cells.md) |
| A restore skipped a shard that the backup lacked | [bug-restore-added-shard](bug-restore-added-shard.md) |
| A restore failed a running task with a discarded result | [bug-restore-adopts-discarded-result](bug-restore-adopts-discarded-result.md) |
| A restore after a rotation of the authority had no leader | [bug-restore-after-authority-rotation](bug-restore-after-authority-rotation.md) |
| A restore waited for a cell that was retired before the backup | [bug-restore-awaits-retired-cell](bug-restore-awaits-retired-cell.md) |
| A backup from before an upgrade turned a success into a failure | [bug-restore-before-upgrade](bug-restore-before-upgrade.md) |
| A restore adopted a version whose only cell had died | [bug-restore-adopts-version-of-dead-cell](bug-restore-adopts-version-of-dead-cell.md) |
| A restore called the holders of outputs safe to switch off | [bug-restore-calls-holder-safe](bug-restore-calls-holder-safe.md) |
| A restore misjudged cells that had joined or left | [bug-restore-changed-cells](bug-restore-changed-cells.md) |
| A restore decided from single inventories | [bug-restore-decides-early](bug-restore-decides-early.md) |
| A restore discarded an acknowledged version that had lost a holder | [bug-restore-discards-acknowledged-version](bug-restore-discards-acknowledged-version.md) |
| A restore discarded the last copy of an acknowledged checkpoint | [bug-restore-discards-last-copy](bug-restore-discards-last-copy.md) |
| A restore discarded a result that had not been copied | [bug-restore-discards-uncopied-result](bug-restore-discards-uncopied-result.md) |
| Saves draw power that no budget holds | [bug-saves-exceed-power](bug-saves-exceed-power.md) |
| A restore gave a transferred request ID two tasks | [bug-restore-duplicates-transferred-request](bug-restore-duplicates-transferred-request.md) |
| A restored stage read an earlier producer | [bug-restore-earlier-producer](bug-restore-earlier-producer.md) |
| A restore gave a requeued stage an empty input | [bug-restore-empties-input](bug-restore-empties-input.md) |
| A restore exhausted the history limit | [bug-restore-history-limit](bug-restore-history-limit.md) |
| A restore dropped log lines | [bug-restore-log-lines](bug-restore-log-lines.md) |
| A restore undid cancellations, updates and requeues | [bug-restore-loses-task-changes](bug-restore-loses-task-changes.md) |
| A restore lost the data of a requeued task | [bug-restore-lost-requeue](bug-restore-lost-requeue.md) |
| A restore that never ended held its task | [bug-restore-never-ends](bug-restore-never-ends.md) |
| A restore applied each notice on arrival | [bug-restore-notices-without-order](bug-restore-notices-without-order.md) |
| A restore revived an old limit | [bug-restore-old-limit](bug-restore-old-limit.md) |
| A restore gave a task another tenant's outputs | [bug-restore-other-owner](bug-restore-other-owner.md) |
| A restore showed a success as a failure | [bug-restore-outcome](bug-restore-outcome.md) |
| A restore made a group's dependencies unknown | [bug-restore-splits-group](bug-restore-splits-group.md) |
| A replaced agent kept its session | [bug-replaced-agent-keeps-session](bug-replaced-agent-keeps-session.md) |
| A restored checkpoint call denied its commit | [bug-restored-call-denies-commit](bug-restored-call-denies-commit.md) |
| A restored checkpoint call hid a full disk | [bug-restored-call-hides-full-disk](bug-restored-call-hides-full-disk.md) |
| A restored checkpoint call was answered without an image | [bug-restored-call-precedes-engine](bug-restored-call-precedes-engine.md) |
| A restore lost the pins of inputs | [bug-restore-loses-pins](bug-restore-loses-pins.md) |
| A restore revived a used join token | [bug-restore-revives-join-token](bug-restore-revives-join-token.md) |
| A rotation locked out an agent that had not yet started | [bug-rotation-strands-joined-agent](bug-rotation-strands-joined-agent.md) |
| An agent of an earlier release ended an overrunning job | [bug-old-agent-kills-overrun](bug-old-agent-kills-overrun.md) |
| A restore gave a new platform to another shard | [bug-restore-reassigns-new-platform](bug-restore-reassigns-new-platform.md) |
| A restore returned a moved platform to its former shard | [bug-restore-reverts-platform-move](bug-restore-reverts-platform-move.md) |
| An earlier release finished a restore without the listed versions | [bug-mixed-restore-deletes-outputs](bug-mixed-restore-deletes-outputs.md) |
| A reused grant replaced committed outputs | [bug-reused-grant-replaces-outputs](bug-reused-grant-replaces-outputs.md) |
| An adopted claim committed the outputs of a discarded point | [bug-claim-breaks-output-chain](bug-claim-breaks-output-chain.md) |
| A restore joined two attempts | [bug-restore-joins-two-branches](bug-restore-joins-two-branches.md) |
| A restore committed a stage without its producer | [bug-restore-commits-stage-early](bug-restore-commits-stage-early.md) |
| A finished stage was discarded when a partner delivered its producer's result | [bug-offered-result-discards-stage](bug-offered-result-discards-stage.md) |
| A restore ran a task again whose failure was final | [bug-restore-ignores-retry-on](bug-restore-ignores-retry-on.md) |
| A restore failed a job at a limit that had been raised | [bug-restore-fails-at-raised-limit](bug-restore-fails-at-raised-limit.md) |
| A restore gave a task its failed attempts back | [bug-restore-resets-attempts](bug-restore-resets-attempts.md) |
| A restore let a cancelled job succeed | [bug-restore-undoes-cancellation-in-gap](bug-restore-undoes-cancellation-in-gap.md) |
| A restore posted a cancellation under a second ID | [bug-restore-changes-webhook-id](bug-restore-changes-webhook-id.md) |
| A restore took a granted epoch for a requeue | [bug-restore-requeues-granted-epoch](bug-restore-requeues-granted-epoch.md) |
| The end of a restore deferred a stage after its deadline | [bug-restore-defers-late-stage](bug-restore-defers-late-stage.md) |
| A salvaged copy was never released | [bug-salvaged-copy-is-never-released](bug-salvaged-copy-is-never-released.md) |
| A restore rejected a cancelled stage | [bug-restore-rejects-cancelled-stage](bug-restore-rejects-cancelled-stage.md) |
| A restore changed the inputs of a stage that had begun | [bug-restore-adds-input-to-stage](bug-restore-adds-input-to-stage.md) |
| A restore requeued an expired dependency | [bug-restore-reopens-expired-dependency](bug-restore-reopens-expired-dependency.md) |
| A restore dropped the shortening of a deadline | [bug-restore-drops-shortened-deadline](bug-restore-drops-shortened-deadline.md) |
| A restore failed a task that had attempts left | [bug-restore-fails-task-with-attempts-left](bug-restore-fails-task-with-attempts-left.md) |
| A restore from a stale directory reverted a platform's move | [bug-stale-directory-reverts-platform-move](bug-stale-directory-reverts-platform-move.md) |
| A stale cell reverted a platform's move that the backup had | [bug-stale-cell-reverts-backed-up-move](bug-stale-cell-reverts-backed-up-move.md) |
| A restore that waited for a cell ended a follower of logs | [bug-restore-ends-log-follower](bug-restore-ends-log-follower.md) |
| A restore ran a failed job again | [bug-restore-reruns-failed-job](bug-restore-reruns-failed-job.md) |
| A restore revived revoked tokens | [bug-restore-revocations](bug-restore-revocations.md) |
| A restore showed a failure that a requeue had undone | [bug-restore-shows-undone-failure](bug-restore-shows-undone-failure.md) |
| A restore showed a rejected synthetic task as failed | [bug-restore-fails-rejected-task](bug-restore-fails-rejected-task.md) |
| After a restore, a task that never started had expired logs | [bug-restore-expires-logs-of-unstarted-task](bug-restore-expires-logs-of-unstarted-task.md) |
| Telemetry brought back a retired cell | [bug-retired-cell-returns](bug-retired-cell-returns.md) |
| Two faulty cells used up a task's attempts | [bug-retries-alternate-between-cells](bug-retries-alternate-between-cells.md) |
| Every attempt ran on the one faulty cell | [bug-retries-on-faulty-cell](bug-retries-on-faulty-cell.md) |
| Exit code 6 invited a duplicate | [bug-retry-with-generated-id](bug-retry-with-generated-id.md) |
| An identical retry got already_exists | [bug-retry-with-other-encoding](bug-retry-with-other-encoding.md) |
| A replaced disk's intact copies were deleted when it returned | [bug-returning-disk](bug-returning-disk.md) |
| A save killed its job for using too much memory | [bug-save-exceeds-job-memory](bug-save-exceeds-job-memory.md) |
| A scenario's approval could overtake its earlier denial | [bug-scenario-verdicts-overtake](bug-scenario-verdicts-overtake.md) |
| An agent that restarted twice a day never scrubbed | [bug-scrub-after-restart](bug-scrub-after-restart.md) |
| A revocation after a second restore left a node valid | [bug-second-restore-defeats-revocation](bug-second-restore-defeats-revocation.md) |
| A second restore of a backup revived revoked tokens | [bug-second-restore-revives-token](bug-second-restore-revives-token.md) |
| A second restore took versions back | [bug-second-restore](bug-second-restore.md) |
| A second rotation kept the exposed key | [bug-second-rotation](bug-second-rotation.md) |
| Secrets were in plaintext on the holders of an image | [bug-secrets-in-images](bug-secrets-in-images.md) |
| A server exited on a full disk | [bug-server-exits-on-full-disk](bug-server-exits-on-full-disk.md) |
| A shard whose clock was ahead refused every task with an input | [bug-shard-clock-offset-refuses-inputs](bug-shard-clock-offset-refuses-inputs.md) |
| Jobs saw each other through the files that they share | [bug-shared-inodes](bug-shared-inodes.md) |
| A clean restart of the agent deleted logs | [bug-shutdown-deletes-logs](bug-shutdown-deletes-logs.md) |
| A signal during a pause reached the wrong thread | [bug-signal-reaches-other-thread](bug-signal-reaches-other-thread.md) |
| The end of a signalled instance counted as a fault | [bug-signalled-exit-counts-as-fault](bug-signalled-exit-counts-as-fault.md) |
| On slow disks, a rival deposed the winner of an election | [bug-slow-disks-delay-election](bug-slow-disks-delay-election.md) |
| A move whose chain had become too short kept its job paused | [bug-short-chain-pauses-job](bug-short-chain-pauses-job.md) |
| On slow disks, a move repeated its rounds until the failing cell died | [bug-slow-disks-repeat-handoff](bug-slow-disks-repeat-handoff.md) |
| A slow download filled a holder's disk | [bug-slow-download-keeps-packs](bug-slow-download-keeps-packs.md) |
| A leader that hung twice got healthy cells fenced | [bug-slow-leader-fences-cells](bug-slow-leader-fences-cells.md) |
| A slow move was aborted again and again | [bug-slow-move-aborted](bug-slow-move-aborted.md) |
| A slow snapshot was repeated for ever | [bug-slow-snapshot-repeats](bug-slow-snapshot-repeats.md) |
| Transfers failed on a slow link, or took quadratic time | [bug-slow-transfers](bug-slow-transfers.md) |
| A restarted sole voter waited for its dead learner | [bug-sole-voter-waits-for-learner](bug-sole-voter-waits-for-learner.md) |
| A job stayed on a failing cell while its target staged inputs | [bug-staging-delays-evacuation](bug-staging-delays-evacuation.md) |
| Two instances had the same UMBRA_EPOCH | [bug-stale-epoch-variable](bug-stale-epoch-variable.md) |
| A producer stayed urgent after its consumers' deadlines were extended | [bug-stale-needed-by](bug-stale-needed-by.md) |
| A stale server omitted a new shard | [bug-stale-server-omits-shard](bug-stale-server-omits-shard.md) |
| A stale server had a task for a new platform rejected | [bug-stale-server-rejects-pinned-task](bug-stale-server-rejects-pinned-task.md) |
| A stalled backup blocked its replica's store | [bug-stalled-backup-blocks-store](bug-stalled-backup-blocks-store.md) |
| An instance that had not started never left a cell without a sensor | [bug-starting-instance-cannot-move](bug-starting-instance-cannot-move.md) |
| A move that began as a job started sent it no stop signal | [bug-stop-signal-lost-at-start](bug-stop-signal-lost-at-start.md) |
| Stopping a cell erased its safety share | [bug-stopped-cell-erases-safety-share](bug-stopped-cell-erases-safety-share.md) |
| A stopped child killed its job in process mode | [bug-stopped-child-hangs-up-job](bug-stopped-child-hangs-up-job.md) |
| Unpacked inputs blocked tasks or overcommitted a cell | [bug-storage-of-unpacked-inputs](bug-storage-of-unpacked-inputs.md) |
| A rotation or a removal locked nodes out | [bug-stranded-nodes](bug-stranded-nodes.md) |
| A submission printed its secrets | [bug-submission-prints-secret](bug-submission-prints-secret.md) |
| A suspended job above a lowered quota blocked its tenant | [bug-suspended-job-above-quota](bug-suspended-job-above-quota.md) |
| A job that waited for quota stayed on a drained cell | [bug-suspended-job-blocks-drain](bug-suspended-job-blocks-drain.md) |
| Task inputs took ten times the memory that the quota counted | [bug-task-inputs-memory](bug-task-inputs-memory.md) |
| The task retention cut the retention of outputs short | [bug-task-retention-cuts-outputs](bug-task-retention-cuts-outputs.md) |
| An operator's command waited for an unrelated dead shard | [bug-tenant-check-waits-for-dead-shard](bug-tenant-check-waits-for-dead-shard.md) |
| A child's exit around a pause ended another thread's wait | [bug-thaw-queues-sigchld](bug-thaw-queues-sigchld.md) |
| Two rolled-back disks of five lost a decision after a power loss | [bug-two-rollbacks-lose-decision](bug-two-rollbacks-lose-decision.md) |
| A small archive hung an agent or filled its disk | [bug-unbounded-unpacking](bug-unbounded-unpacking.md) |
| A task read an input that was damaged in transit | [bug-unchecked-reads](bug-unchecked-reads.md) |
| A failing or quarantined cell counted as one of three healthy copies | [bug-unhealthy-holder](bug-unhealthy-holder.md) |
| The simulator metered jobs that were suspended | [bug-meter-outlasts-lease](bug-meter-outlasts-lease.md) |
| CPU time that no limit held | [bug-unmetered-cpu-time](bug-unmetered-cpu-time.md) |
| A large checkpoint was acknowledged on chunks that nobody had read | [bug-unread-shared-chunks](bug-unread-shared-chunks.md) |
| Damage that a download met was never repaired | [bug-unreported-damage](bug-unreported-damage.md) |
| A restart revived a token that was revoked on a full disk | [bug-unsaved-revocation](bug-unsaved-revocation.md) |
| Plans, reasons and suggestions were untrue | [bug-untrue-plans-and-rejections](bug-untrue-plans-and-rejections.md) |
| A task that could not use the free quota kept it from another shard | [bug-unusable-quota-share](bug-unusable-quota-share.md) |
| A job ran in a damaged or a wrong image | [bug-unverified-images](bug-unverified-images.md) |
| After an upgrade, jobs with archives waited for each other | [bug-upgrade-deadlocks-jobs-with-archives](bug-upgrade-deadlocks-jobs-with-archives.md) |
| An upgrade dropped a declared automatic mode | [bug-upgrade-drops-automatic-mode](bug-upgrade-drops-automatic-mode.md) |
| An upgrade gave a wrong publisher a tenure of an hour | [bug-upgrade-gives-publisher-tenure](bug-upgrade-gives-publisher-tenure.md) |
| A restart during an upgrade erased a scheduled eviction | [bug-upgrade-restart-erases-eviction](bug-upgrade-restart-erases-eviction.md) |
| An upgraded replica refused the log of an earlier leader | [bug-upgraded-replica-refuses-log](bug-upgraded-replica-refuses-log.md) |
| An upload could not finish while one of its holders was silent | [bug-upload-blocked-by-silent-platform](bug-upload-blocked-by-silent-platform.md) |
| An upload reported another file as its own | [bug-upload-of-replaced-artifact](bug-upload-of-replaced-artifact.md) |
| A FIFO or a Latin-1 name failed a directory's upload | [bug-upload-of-unusual-files](bug-upload-of-unusual-files.md) |
| An upload stored nothing | [bug-upload-without-copies](bug-upload-without-copies.md) |
| A wait missed a requeue on another shard | [bug-wait-misses-late-requeue](bug-wait-misses-late-requeue.md) |
| A wait returned an obsolete state, or another tenant's task | [bug-wait-returns-wrong-state](bug-wait-returns-wrong-state.md) |
| A wait's timeout hid the results that it had | [bug-wait-timeout-hides-results](bug-wait-timeout-hides-results.md) |
| Watches repeated changes, or could not resume | [bug-watch-cursors](bug-watch-cursors.md) |
| A watch stalled on a follower with a failed disk | [bug-watch-stalls-on-failed-disk](bug-watch-stalls-on-failed-disk.md) |
| A whiteout followed a symlink that its layer replaced | [bug-whiteout-follows-replaced-symlink](bug-whiteout-follows-replaced-symlink.md) |
| A task file's 2.0 was not a whole number | [bug-whole-number-refused](bug-whole-number-refused.md) |
| Tasks with many dependencies were rejected after their deadline | [bug-wide-dependencies-delay-rejections](bug-wide-dependencies-delay-rejections.md) |
| A task gave up its window before it had another | [bug-window-released-without-replacement](bug-window-released-without-replacement.md) |
| A max_duration of 0 meant no limit | [bug-zero-max-duration](bug-zero-max-duration.md) |
| During an upgrade, an input of many files stalled its task | [bug-relay-stalls-on-many-files](bug-relay-stalls-on-many-files.md) |
| An interrupted relay asked again for each finished file | [bug-interrupted-relay-stalls](bug-interrupted-relay-stalls.md) |
| A drain of a partner discarded the job that it had taken over | [bug-partner-loses-replica](bug-partner-loses-replica.md) |
| The return of a source discarded the job on its partner | [bug-source-overtakes-partner](bug-source-overtakes-partner.md) |
| The planner acted on a returning cell before its reports | [bug-contact-precedes-reports](bug-contact-precedes-reports.md) |
| A fence discarded the result and the points that its cell had yet to report | [bug-fence-discards-unreported-work](bug-fence-discards-unreported-work.md) |
| A job ran again after its final failure, because its cell was fenced | [bug-fence-discards-failure](bug-fence-discards-failure.md) |
| A fence rejected a finished stage whose producer had time to run again | [bug-fence-rejects-finished-stage](bug-fence-rejects-finished-stage.md) |
| A restore rejected a job that had succeeded, because another platform was in its gap | [bug-restore-voids-fence](bug-restore-voids-fence.md) |
| A quarantine discarded a result that its cell could send | [bug-quarantine-discards-result](bug-quarantine-discards-result.md) |
| A borrower kept its power above a lowered quota | [bug-borrower-keeps-lowered-quota](bug-borrower-keeps-lowered-quota.md) |
| Congestion quarantined healthy cells, and never ended | [bug-congestion-discards-results](bug-congestion-discards-results.md) |
| One slow platform blocked a cell's transfers to healthy ones | [bug-slow-platform-blocks-transfers](bug-slow-platform-blocks-transfers.md) |
| A cell was "safe to switch off" with the only copy of an ingested file | [bug-drain-ignores-staged-ingest](bug-drain-ignores-staged-ingest.md) |
| An eviction at contact discarded the points of the gap | [bug-eviction-drops-point](bug-eviction-drops-point.md) |
| The executor ran other code than was submitted | [bug-executor-runs-other-code](bug-executor-runs-other-code.md) |
| A failure out of contact discarded the job's confirmed points | [bug-exit-replaces-point](bug-exit-replaces-point.md) |
| A cell that died in a gap was fenced up to 28 s after it | [bug-gap-counts-as-round-trip](bug-gap-counts-as-round-trip.md) |
| A disk that recovered in a gap cost its jobs at the next contact | [bug-gap-prolongs-disk-fault](bug-gap-prolongs-disk-fault.md) |
| A ground replica kept a result from reaching its partner | [bug-ground-replica-blocks-result](bug-ground-replica-blocks-result.md) |
| A job that was handed off started before its earliest start | [bug-handoff-starts-early](bug-handoff-starts-early.md) |
| An import from S3 stored the first half of an object twice | [bug-import-ignores-refused-range](bug-import-ignores-refused-range.md) |
| An import took the image of another architecture | [bug-import-takes-other-platform](bug-import-takes-other-platform.md) |
| An instance that outlasted another disk of its cell could never commit | [bug-instance-outlasts-other-disk](bug-instance-outlasts-other-disk.md) |
| After a restore, the ledger identity took foreign cells, or refused its own | [bug-ledger-identity-after-restore](bug-ledger-identity-after-restore.md) |
| The simulator stopped accepting connections, and the runner failed on a wiped cell | [bug-link-emulator-stops-accepting](bug-link-emulator-stops-accepting.md) |
| The record of an earlier attempt kept a job from resuming after a reset | [bug-obsolete-exit-record](bug-obsolete-exit-record.md) |
| Telemetry without a backplane rate stopped all transfers | [bug-omitted-backplane-rate](bug-omitted-backplane-rate.md) |
| One task that waited for a device kept all others off idle cells | [bug-device-waiter-idles-cells](bug-device-waiter-idles-cells.md) |
| Tasks that lacked heat hid those behind them | [bug-heat-waiters-block-queue](bug-heat-waiters-block-queue.md) |
| Waiters with distinct lists of platforms slowed a whole shard | [bug-distinct-constraints-stall-shard](bug-distinct-constraints-stall-shard.md) |
| A waiter for the device quota stopped its tenant's tasks without devices | [bug-device-quota-blocks-other-tasks](bug-device-quota-blocks-other-tasks.md) |
| Freed quota started nothing behind a waiter beyond the fair share | [bug-freed-quota-stays-unused](bug-freed-quota-stays-unused.md) |
| One critical job on the only GPU made all critical tasks standard | [bug-device-job-demotes-critical-tasks](bug-device-job-demotes-critical-tasks.md) |
| A fraction of a device took another tenant's reserved window | [bug-device-fraction-takes-window](bug-device-fraction-takes-window.md) |
| A task went to a shard whose cells were all too small | [bug-routing-ignores-cell-size](bug-routing-ignores-cell-size.md) |
| Failures in a wide pipeline starved every later pipeline's stages | [bug-tolerant-fan-in-starves-pipelines](bug-tolerant-fan-in-starves-pipelines.md) |
| A later deadline kept a shortened plan | [bug-extended-deadline-keeps-short-plan](bug-extended-deadline-keeps-short-plan.md) |
| A deferral said that its task fitted the budgets | [bug-deferral-has-false-reason](bug-deferral-has-false-reason.md) |
| A job was slowed, or its reservation cut short, without a decision that said so | [bug-silent-slowdown](bug-silent-slowdown.md) |
| A dead agent's late failure discarded what its successor had saved | [bug-late-failure-voids-claim](bug-late-failure-voids-claim.md) |
| The time to prepare a job exceeded the energy quota | [bug-preparation-exceeds-energy-quota](bug-preparation-exceeds-energy-quota.md) |
| A shortened job was suspended for windows that were promised after its start | [bug-shortened-job-waits-behind-windows](bug-shortened-job-waits-behind-windows.md) |
| A tenant's habitual overruns took work from exact tenants | [bug-overruns-cost-exact-tenants](bug-overruns-cost-exact-tenants.md) |
| Large tasks and unmeasured inputs stay open | [open-issues-resources](open-issues-resources.md) |
| A lowered quota made the leader commit one deferral without end | [bug-quota-repeats-decision](bug-quota-repeats-decision.md) |
| On a distant link, one refused entry blocked every publication | [bug-refused-entry-blocks-distant-adapter](bug-refused-entry-blocks-distant-adapter.md) |
| A repeated ingest kept the damaged file | [bug-repeated-ingest-keeps-damage](bug-repeated-ingest-keeps-damage.md) |
| A requeued first stage crashed the leader | [bug-requeue-crashes-leader](bug-requeue-crashes-leader.md) |
| `umbra run` cancelled a healthy task, or invited a second run | [bug-run-cancels-its-task](bug-run-cancels-its-task.md) |
| A stage did not wait for a requeued dependency | [bug-stage-ignores-requeued-dependency](bug-stage-ignores-requeued-dependency.md) |
| A stage ran outside its platforms | [bug-stage-on-forbidden-platform](bug-stage-on-forbidden-platform.md) |
| A server with a stalled disk accepted a revoked token | [bug-stalled-disk-keeps-revoked-token](bug-stalled-disk-keeps-revoked-token.md) |
| A stop that was decided in a gap discarded the work of that gap | [bug-stop-in-gap-discards-work](bug-stop-in-gap-discards-work.md) |
| The data of a tolerated failure never expired | [bug-tolerated-failure-never-expires](bug-tolerated-failure-never-expires.md) |
| A job that forbids suspension was suspended and continued | [bug-unsuspendable-job-is-resumed](bug-unsuspendable-job-is-resumed.md) |
| Waiting results filled the leader's queue of reports | [bug-waiting-results-starve-reports](bug-waiting-results-starve-reports.md) |
| After a failover, each idle webhook scanned the change feed | [bug-watchers-rescan-feed](bug-watchers-rescan-feed.md) |
| A stalled TLS handshake leaked a connection of the leader | [bug-webhook-leaks-handshakes](bug-webhook-leaks-handshakes.md) |
| A job's record named a point that was already deleted | [bug-record-names-deleted-point](bug-record-names-deleted-point.md) |
| A task gave up work that its cell was about to report | [bug-late-report-loses-work](bug-late-report-loses-work.md) |
| A restore discarded a point with staged outputs | [bug-restore-discards-staged-point](bug-restore-discards-staged-point.md) |
| A restore retried a final failure, and lost its outputs | [bug-restore-retries-final-failure](bug-restore-retries-final-failure.md) |
| An update deferred a task after its deadline | [bug-update-defers-overdue-task](bug-update-defers-overdue-task.md) |
| A cell let a job that forbids suspension continue | [bug-cell-continues-unsuspendable-job](bug-cell-continues-unsuspendable-job.md) |
| An evacuation rejected a job just before its end | [bug-evacuation-rejects-finishing-job](bug-evacuation-rejects-finishing-job.md) |
| A restored ledger recorded a point that its holder had deleted | [bug-forgotten-claim-names-deleted-point](bug-forgotten-claim-names-deleted-point.md) |
| A stage behind a late producer was credited with work | [bug-late-stage-gets-false-work](bug-late-stage-gets-false-work.md) |
| The restore of a newer archive dropped its shards and revocations | [bug-newer-archive-loses-directory](bug-newer-archive-loses-directory.md) |
| Without cgroups, one preallocation in /tmp took the host's memory | [bug-preallocation-takes-host-memory](bug-preallocation-takes-host-memory.md) |
| A stage preempted jobs, and was not dispatched | [bug-stage-preempts-for-nothing](bug-stage-preempts-for-nothing.md) |
| The test of a plan's shard ran before the first probes | [bug-plan-test-precedes-probes](bug-plan-test-precedes-probes.md) |
| A restore guessed at acknowledgements that the cells had seen | [bug-restore-ignores-acknowledgements](bug-restore-ignores-acknowledgements.md) |
| A restore discarded points and results that had one copy | [bug-restore-discards-unreplicated-work](bug-restore-discards-unreplicated-work.md) |
| A forced recovery replaced the replica with another ledger's archive | [bug-recovery-takes-foreign-archive](bug-recovery-takes-foreign-archive.md) |
| A failure that a restore had counted used a second attempt | [bug-restore-counts-attempt-twice](bug-restore-counts-attempt-twice.md) |
| A refused fetch took 13 s | [bug-refused-fetch-waits](bug-refused-fetch-waits.md) |
| The leader crashed on a stage that an evacuation had just recalled | [bug-evacuation-of-recalled-stage](bug-evacuation-of-recalled-stage.md) |
| A stage was postponed past the time at which its consumers needed it | [bug-stage-ignores-needed-by](bug-stage-ignores-needed-by.md) |
| A move that a gap interrupted stopped its job until contact | [bug-interrupted-move-blocks-saves](bug-interrupted-move-blocks-saves.md) |
| A partner never started a job that had outlasted its duration | [bug-overrun-never-starts-on-partner](bug-overrun-never-starts-on-partner.md) |
| A stage that began on board could not resume in a later gap | [bug-stage-cannot-resume-in-next-gap](bug-stage-cannot-resume-in-next-gap.md) |
| A cell lacked the address of its partner in a gap | [bug-failed-dial-forgets-partner](bug-failed-dial-forgets-partner.md) |
| A cell that was reset as a gap began started nothing until contact | [bug-early-reset-idles-cell](bug-early-reset-idles-cell.md) |
| A new leader started jobs on cells in a planned gap | [bug-new-leader-starts-jobs-in-gap](bug-new-leader-starts-jobs-in-gap.md) |
| A dispatched task started during a pause of admission | [bug-pause-starts-dispatched-task](bug-pause-starts-dispatched-task.md) |
| The drain for a maintenance began in a gap | [bug-maintenance-in-gap-is-not-drained](bug-maintenance-in-gap-is-not-drained.md) |
| Pipelines that fit after a gap were rejected during it | [bug-gap-rejects-fitting-pipelines](bug-gap-rejects-fitting-pipelines.md) |
| A pipeline was rejected whole although a stage of it had succeeded | [bug-begun-pipeline-is-rejected](bug-begun-pipeline-is-rejected.md) |
| The late registration of a dead agent restarted the jobs of its successor | [bug-late-registration-restarts-jobs](bug-late-registration-restarts-jobs.md) |
| A fence overtook the last point of a stopped job | [bug-stop-overtakes-point](bug-stop-overtakes-point.md) |
| A result that was collected after a recall had no start and no cell | [bug-collected-result-lacks-start](bug-collected-result-lacks-start.md) |
| A stage avoided the only free cell | [bug-stage-avoids-only-free-cell](bug-stage-avoids-only-free-cell.md) |
| A shifted window repeated its decision's version | [bug-shifted-window-repeats-version](bug-shifted-window-repeats-version.md) |
| Which open bugs of restores and clocks can have no fix | [undecidable-histories](undecidable-histories.md) |
| Sweeps of the workloads with a restore | [restore-sweeps](restore-sweeps.md) |
| The cell's work for a job was not charged to it | [bug-work-for-jobs-is-uncharged](bug-work-for-jobs-is-uncharged.md) |
| The agent's overhead took power from the safety share | [bug-overhead-takes-safety-share](bug-overhead-takes-safety-share.md) |
| A job that widened its affinity had no CPU limit | [bug-affinity-escapes-power-limit](bug-affinity-escapes-power-limit.md) |
| Jobs ignored a cut while their supervisor was stopped | [bug-paused-supervisor-ignores-cut](bug-paused-supervisor-ignores-cut.md) |
| A lock kept a pipe open | [bug-flock-on-pipe-hangs-job](bug-flock-on-pipe-hangs-job.md) |
| Another job's writes counted as a job's state | [bug-other-writes-count-as-state](bug-other-writes-count-as-state.md) |
| Three ways in which a job's memory limit went wrong | [bug-job-memory-settings](bug-job-memory-settings.md) |
| Ordinary device files were refused, and a sharer ended a suspended job | [bug-device-files-and-sharers](bug-device-files-and-sharers.md) |
| One large file dropped the other failure files | [bug-large-file-drops-failure-files](bug-large-file-drops-failure-files.md) |
| A job whose state could not be saved kept no failure files | [bug-oversized-state-drops-failure-files](bug-oversized-state-drops-failure-files.md) |
| A device's drain left an accepted task without any power | [bug-device-drain-starves-successor](bug-device-drain-starves-successor.md) |
| In process mode a job could open only half of its files | [bug-engine-halves-descriptors](bug-engine-halves-descriptors.md) |
| Leads and open issues of cells | [leads-cells](leads-cells.md) |
| A cell returned with work that its task had given up | [bug-returned-work-is-discarded](bug-returned-work-is-discarded.md) |
| A result was acknowledged an orbit late | [bug-result-waits-an-orbit](bug-result-waits-an-orbit.md) |
| Sweeps after the fixes of gaps | [sweeps-of-gaps](sweeps-of-gaps.md) |
| An ingested file never left a platform whose crosslink had failed | [bug-ingest-waits-for-crosslink](bug-ingest-waits-for-crosslink.md) |
| Cells idled through a gap while the tiles of a pipeline waited | [bug-pipeline-leaves-gap-idle](bug-pipeline-leaves-gap-idle.md) |
| A restore replaced a collected result with the success of another branch | [bug-restore-refutes-collected-claim](bug-restore-refutes-collected-claim.md) |
| A degraded cell took its finished results with it | [bug-evacuation-leaves-results](bug-evacuation-leaves-results.md) |
| A job that continued on board lost its logs and its state at its deadline | [bug-claim-past-deadline-loses-logs](bug-claim-past-deadline-loses-logs.md) |
| A restore chose the wrong run of a job whose disk was rolled back | [bug-restore-misjudges-claims](bug-restore-misjudges-claims.md) |
| The result of a refused claim replaced an acknowledged one | [bug-refused-claim-replaces-result](bug-refused-claim-replaces-result.md) |
| A restore missed the work of a disk that was rolled back after its inventory | [bug-restore-misses-rolled-back-work](bug-restore-misses-rolled-back-work.md) |
| A restore discarded the point of a stage whose producer was collected | [bug-restore-discards-stage-point](bug-restore-discards-stage-point.md) |
| A late registration rejected a task whose result the cell still had | [bug-late-registration-rejects-result](bug-late-registration-rejects-result.md) |
| A stage stopped waiting for its result although it could not run again | [bug-restore-rejects-finished-stage](bug-restore-rejects-finished-stage.md) |
| The example adapter never published an entry without a forecast to repeat | [bug-adapter-withholds-cut](bug-adapter-withholds-cut.md) |
| One agent could use up all platform names | [bug-agent-exhausts-platforms](bug-agent-exhausts-platforms.md) |
| A repeated ingest recreated a deleted artifact | [bug-repeated-ingest-undoes-deletion](bug-repeated-ingest-undoes-deletion.md) |
| A resumed watch showed old revisions with later dependencies | [bug-replay-shows-later-dependencies](bug-replay-shows-later-dependencies.md) |
| Reading the holes of a sparse output waited for no power | [bug-holes-escape-agent-power](bug-holes-escape-agent-power.md) |
| An upload, an image and an output path that were mishandled | [bug-ordinary-inputs-refused](bug-ordinary-inputs-refused.md) |
| The page misreported gaps, copies and schedules | [bug-dashboard-misreports-state](bug-dashboard-misreports-state.md) |
| Three messages named a false cause | [bug-messages-misstate-cause](bug-messages-misstate-cause.md) |
| The tutorials failed when they were pasted | [bug-tutorials-fail-when-pasted](bug-tutorials-fail-when-pasted.md) |
| An arriving copy suspended a job that filled its cell's heat | [bug-reception-suspends-job](bug-reception-suspends-job.md) |
| A job without a cgroup went on after the host had killed its child | [bug-polled-job-misses-host-kill](bug-polled-job-misses-host-kill.md) |
| A job succeeded beyond its `max_duration` while its agent was paused | [bug-stalled-agent-ignores-time-limit](bug-stalled-agent-ignores-time-limit.md) |
| A removed file prevented every save in process mode | [bug-unlinked-file-blocks-saves](bug-unlinked-file-blocks-saves.md) |
| A nonblocking `flock` fails with `EINTR` | [bug-flock-fails-with-eintr](bug-flock-fails-with-eintr.md) |
| A job without a cgroup succeeded although the kernel had killed its child | [bug-host-kill-missed-during-reaping](bug-host-kill-missed-during-reaping.md) |
| Open issues of security and of the servers | [open-issues-security](open-issues-security.md) |
| A task that waited again was planned for its deadline | [bug-retry-has-false-start](bug-retry-has-false-start.md) |
| An estimate omitted the free power of a platform in a gap | [bug-estimate-omits-platform-in-gap](bug-estimate-omits-platform-in-gap.md) |
| A task that outlasted every period of sunlight got a likely start | [bug-unfit-task-gets-likely-start](bug-unfit-task-gets-likely-start.md) |
| A suggested power did not fit, and a suggested deadline flipped | [bug-suggested-power-does-not-fit](bug-suggested-power-does-not-fit.md) |
| Pages of the manual contradicted each other | [bug-manual-omits-exceptions](bug-manual-omits-exceptions.md) |
| Most tasks that the mission calls unlikely still finish (open) | [bug-estimates-mislead](bug-estimates-mislead.md) |
| Tasks went to a shard whose matching cells could not run them | [bug-routing-ignores-matching-cells](bug-routing-ignores-matching-cells.md) |
| In a crosslink gap, tasks started where they could not fetch their inputs | [bug-placement-ignores-input-reach](bug-placement-ignores-input-reach.md) |
| A dispatched job never started if its gap began during its staging | [bug-staging-needs-servers-in-gap](bug-staging-needs-servers-in-gap.md) |
| Importing the next contacts prevented the dispatch for the next gap | [bug-import-ends-present-contact](bug-import-ends-present-contact.md) |
| An urgent task was rejected behind jobs with a day of slack | [bug-urgent-task-waits-behind-slack](bug-urgent-task-waits-behind-slack.md) |
| A wide pipeline postponed jobs too late for its rounds | [bug-wide-pipeline-starts-too-late](bug-wide-pipeline-starts-too-late.md) |
| Reservations used a forecast rise before anyone had observed it | [bug-lowered-rise-stays-booked](bug-lowered-rise-stays-booked.md) |
| A requeued stage ran before its requeued dependencies | [bug-requeue-precedes-dependencies](bug-requeue-precedes-dependencies.md) |
| The first stages of a pipeline chose its shard alone (open for large groups) | [bug-large-group-misses-shard](bug-large-group-misses-shard.md) |
| A result was never acknowledged, since its holders had no contact in common with its cell | [bug-holders-lack-common-contact](bug-holders-lack-common-contact.md) |
| The test of a downgraded server failed now and then | [bug-release-test-races-reconnection](bug-release-test-races-reconnection.md) |
| Jobs lost saves on overloaded cells (open) | [bug-contention-loses-save](bug-contention-loses-save.md) |
| A scheduled run spent its deadline waiting | [bug-waiting-run-spends-deadline](bug-waiting-run-spends-deadline.md) |
| The executor refused modules that were imported after the client | [bug-executor-refuses-later-import](bug-executor-refuses-later-import.md) |
| The Python client raised KeyError for a deletion on an earlier server | [bug-python-deletion-raises-key-error](bug-python-deletion-raises-key-error.md) |
| Imports failed after one silent or closed connection | [bug-import-gives-up-early](bug-import-gives-up-early.md) |
| Imports and exports exited with 1 for a missing object or credential | [bug-import-exit-codes](bug-import-exit-codes.md) |
| An overrun with a whole lease had no precedence | [bug-whole-lease-has-no-precedence](bug-whole-lease-has-no-precedence.md) |
| A critical task could not take the energy of a stop reserve | [bug-stop-reserve-hides-quota](bug-stop-reserve-hides-quota.md) |
| A negative slack let a profile end after its deadline | [bug-negative-slack-passes-deadline](bug-negative-slack-passes-deadline.md) |
| A window was advanced and postponed without end | [bug-advanced-window-loops](bug-advanced-window-loops.md) |
| A stage postponed a program into its cell's maintenance | [bug-postponement-into-maintenance](bug-postponement-into-maintenance.md) |
| A save postponed a stage beyond the need of its consumer | [bug-save-postpones-needed-stage](bug-save-postpones-needed-stage.md) |
| An overrun escapes the device and energy quotas (open) | [bug-overrun-exceeds-quotas](bug-overrun-exceeds-quotas.md) |
| A critical task could not replace its blocked window | [bug-grown-margin-blocks-window](bug-grown-margin-blocks-window.md) |
| A suggested power was refused if the task had a `min-power` | [bug-suggestion-omits-min-power](bug-suggestion-omits-min-power.md) |
