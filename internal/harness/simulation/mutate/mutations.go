package main

// mutation removes one mechanism from the source.
type mutation struct {
	name  string
	edits []edit
	// processTest, if set, selects the tests of the packages runner and server to run instead of the deterministic ones.
	processTest string
	// packages, if set, replaces those two packages.
	packages []string
}

// edit replaces the only occurrence of old in a file under internal/.
type edit struct{ path, old, new string }

// listMutations returns the mutations. A mechanism that is enforced twice, by the
// planner and again by the ledger, is removed from both.
func listMutations() []mutation {
	removeBudgetRecheck := edit{"ledger/invariants.go", "cell.Timeline.FindOvercommit(now); found {", "cell.Timeline.FindOvercommit(now); found && false {"}
	return append(listSyncMutations(), []mutation{
		{name: "lending", edits: []edit{{"ledger/lending.go", "load = load.Minus(granted)", "load = granted.Times(-1)"}}},
		{name: "device-isolation", edits: []edit{{"ledger/devices.go", "u.thousandths == 0 || u.tenant == task.Tenant &&", "true ||"}}},
		{name: "retry-exit-codes", edits: []edit{{"planner/lifecycle/exits.go", "len(exitCodes) == 0 ||", "true ||"}}},
		{name: "failure-tolerance", edits: []edit{{"planner/dependency/decisions.go", "len(failedIDs) > maxCount {", "len(failedIDs) > maxCount && maxCount == 0 {"}}},
		{name: "whole-pipeline", edits: []edit{{"planner/pipelines/admission.go", "m.committer.NewTransaction(now)\n\tfor _, old := range pipeline.tasks {", "m.committer.NewTransaction(now)\n\tfor _, old := range pipeline.tasks[1:] {"}}},
		{name: "required-labels", edits: []edit{{"ledger/requirements.go", "!isFound || value != requirement.Value", "isFound && value != requirement.Value"}}},
		{name: "epoch-check", edits: []edit{
			{"planner/commit/committer.go", " || task.Epoch != instance.Epoch || task.Cell != cellName {", " {"},
			{"planner/replication/checkpoints.go", "content.GetEpoch() != epoch || ", ""},
			{"ledger/task_invariants.go", " || content.GetEpoch() != old.Epoch)", ")"},
			{"ledger/task_invariants.go", "if task.Epoch != expectedEpoch {", "if task.Epoch != expectedEpoch && !IsFinished(task) {"},
		}},
		{name: "verification-before-transfer", edits: []edit{
			{"agent/core/commit.go", "case ledger.HasData(pending.content) && (pending.replicas == nil ||", "case ledger.HasData(pending.content) && pending.purpose != PurposeHandoff && (pending.replicas == nil ||"},
			{"planner/replication/checkpoints.go", "m.state.IsCurrent(replica) && slices.ContainsFunc(receipts,", "len(receipts) == 0 || m.state.IsCurrent(replica) && slices.ContainsFunc(receipts,"},
		}},
		{name: "fsync", edits: []edit{
			{"consensus/wal/wal.go", "return writeAndSync(l.file, frame, l.length)", "_, writeErr := l.file.WriteAt(frame, l.length); return writeErr"},
		}},
		{name: "budget-recheck", edits: []edit{removeBudgetRecheck}},
		{name: "budget-recheck-and-shedding", edits: []edit{
			removeBudgetRecheck,
			{"planner/cut_preparation.go", "cut.revisions = cut.plan.ListRevisions(", "_ = cut.plan.ListRevisions("},
		}},
		{name: "backfill-earliest-start", edits: []edit{
			{"agent/core/dispatch.go", "earliestAt > c.now {", "earliestAt > c.now && false {"},
		}},
		{name: "fence-above-grants", edits: []edit{{"ledger/grants.go", "max(task.GetEpoch(), task.GetGrantedEpoch()) + 1", "task.GetEpoch() + 1"}, {"ledger/grants.go", "resetEpoch != 0 && !isKept && !isIssued", "resetEpoch != 0 && !isKept && !isIssued && false"}}},
		{name: "durable-release", edits: []edit{
			{"agent/core/handoff.go", "offered: j.record}", "offered: j.record, isSaved: true}"}, {"agent/core/handoff.go", "\tc.saveClaim(j)\n", "\tj.wakeBy(c.now + 1)\n"},
		}},
		{name: "ancestry", edits: []edit{{"ledger/ancestry.go", "if ancestry == nil || !HasData", "if true || !HasData"}}},
		{name: "stage-results", edits: []edit{
			{"ledger/ancestry.go", "version) && !s.PrecedesProducers(version)", "version)"},
			{"ledger/ancestry.go", " && !s.ContradictsProducers(version) && (!s.PrecedesProducers(version) || task != nil && IsBlocked(task) && !IsStarted(task))", ""},
		}},
		{name: "restored-exit", edits: []edit{{"planner/replication/exits.go", "if !isClassifiable(result) {", "if true {"}}},
		{name: "stage-producer-epoch", edits: []edit{
			{"planner/gap_stages.go", "producer.TaskId == task.Id && producer.Epoch == task.Epoch", "producer.TaskId == task.Id"},
			{"planner/gap_stages.go", "if ledger.IsStarted(task) && isListed && !isOvertaken {", "if !ledger.IsFinished(task) && !isOvertaken {"},
			{"ledger/stages.go", " && other.Epoch == producer.Epoch", ""},
		}},
		{name: "partner-report", edits: []edit{{"planner/claims.go", "cellName == old.Cell && p.liveness.AwaitsPartnerReport(", "false && p.liveness.AwaitsPartnerReport("}}},
		{name: "deadline-wake-up", edits: []edit{
			{"planner/backlog.go", "p.setDeadlineTimer(w, p.backlog.planDeadlineTimer(w, task))", "p.setDeadlineTimer(w, Never)"},
		}},
		{name: "rejection-margin", edits: []edit{
			{"planner/lifecycle/work.go", "RejectionMargin = 3_000", "RejectionMargin = 200"},
		}},
		{name: "restart-rule", edits: []edit{
			{"consensus/node.go", "state: RecoveryProbing,", "state: RecoveryActive,"},
		}},
		{name: "catch-up-before-voting", edits: []edit{
			{"consensus/recovery.go", "= RecoveryCatchingUp, highestTerm", "= RecoveryActive, highestTerm"},
		}},
		{name: "vote-verification", edits: []edit{
			{"consensus/election.go", "winning = n.findVerifiedQuorum()", ""},
		}},
		{name: "heartbeat-commit-limit", edits: []edit{
			{"consensus/recovery.go", "if heartbeat.GetCommit() > limit {", "if heartbeat.GetCommit() > limit && false {"},
		}},
		{name: "clock-check", edits: []edit{
			{"consensus/clock.go", "case peer.clock.refutes(origin):", "case false:"},
		}},
		{name: "slot-fence", edits: []edit{
			{"planner/admission.go", "command.SlotTableVersion < fence {", "command.SlotTableVersion < fence && false {"},
		}},
		{name: "failure-marker", edits: []edit{
			{"planner/dependency/graph.go", "&& g.producers[task.Id] != nil {", "&& g.producers[task.Id] != nil && false {"},
		}},
		{name: "requeue-once", edits: []edit{
			{"planner/calls/log.go", "&& isRefuse\n", "&& (isRefuse || command.GetRequeue() != nil)\n"},
		}},
		{name: "call-record", edits: []edit{
			{"planner/calls/log.go", "if id == key.id {", "if id == key.id && false {"},
		}},
		{name: "finished-task-call-record", edits: []edit{
			{"planner/calls/log.go", "if key.id == 0 || finished.Status", "if true || finished.Status"},
		}},
		{name: "approval-after-requeue", edits: []edit{
			{"planner/lost_changes.go", "<= threshold || task.Approved {", "<= threshold || task.Approved || task.RequeueCount > 0 {"},
		}},
		{name: "discarding-old-history", edits: []edit{
			{"consensus/recovery.go", "|| !n.isIdle() ||", "|| !n.isIdle() || n.last.Index > 0 ||"},
		}},
		{name: "publication-order", processTest: "Publications", edits: []edit{
			{"ledger/invariants.go", "	return slices.Compare(\n", "	return 1 & slices.Compare(\n"},
		}},
		{name: "chunk-digest", processTest: "TestFaultRuns/chunks_corrupted", edits: []edit{
			{"checkpoint/types.go", "actual != c.digest {", "actual != c.digest && false {"},
		}},
		{name: "cursor-expiry", processTest: "Watcher", edits: []edit{
			{"store/feed.go", "after < progress.FeedFloor {", "after < progress.FeedFloor && false {"},
			{"store/feed.go", " || transactions[0].Sequence != after+1", ""},
		}},
		{name: "admission-share", processTest: "TestPoolHoldsBack", packages: []string{"./internal/base/admission"}, edits: []edit{
			{"base/admission/pool.go", "own.waiters.Len() > 0 || own.held >= p.computeShare() {", "own.waiters.Len() > 0 {"},
		}},
	}...)
}

// listSyncMutations returns a mutation for each fsync of the chunk store and of the agent's exit log.
func listSyncMutations() []mutation {
	removeSync := func(name, path, old, replacement string) mutation {
		return mutation{name: "fsync-" + name, processTest: "TestPowerLoss", packages: []string{"./internal/checkpoint", "./internal/agent"}, edits: []edit{{path, old, replacement}}}
	}
	const skipped = "error(nil)"
	return []mutation{
		removeSync("pack", "checkpoint/pack.go", "p.store.syncAndEvict(p.file)", skipped),
		removeSync("version", "checkpoint/writer.go", "o.store.syncAndEvict(file)", skipped),
		removeSync("pack-names", "checkpoint/writer.go", "o.store.sync.SyncDirectory(o.directory)", skipped),
		removeSync("version-name", "checkpoint/writer.go", "isRenamed, s.sync.SyncDirectory(o.directory)", "isRenamed, nil"),
		removeSync("object-name", "checkpoint/writer.go", "s.sync.SyncDirectory(s.directory)", skipped),
		removeSync("store-ancestors", "checkpoint/writer.go", "s.sync.SyncDirectory(path)", skipped),
		removeSync("sweep", "checkpoint/release.go", "o.store.sync.SyncDirectory(o.directory); err != nil {", skipped+"; err != nil {"),
		removeSync("object-deletion", "checkpoint/release.go", "o.store.sync.SyncDirectory(o.directory); err != nil &&", skipped+"; err != nil &&"),
		removeSync("log", "checkpoint/logs.go", "s.sync(file)", skipped),
		removeSync("log-name", "checkpoint/logs.go", "s.sync.SyncDirectory(destination)", skipped),
		removeSync("log-directory-name", "checkpoint/logs.go", "s.sync.SyncDirectory(s.getObjectDirectory(id))", skipped),
		removeSync("exit-append", "agent/exitlog.go", "l.sync(file)", skipped),
		removeSync("exit-rewrite", "base/durable/durable.go", "sync(file.File)", skipped),
		removeSync("exit-rewrite-name", "base/durable/durable.go", "sync.SyncDirectory(filepath.Dir(path))", skipped),
	}
}
