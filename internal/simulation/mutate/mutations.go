package main

// mutation removes one mechanism from the source.
type mutation struct {
	name  string
	edits []edit
}

// edit replaces the only occurrence of old in a file under internal/.
type edit struct{ path, old, new string }

// listMutations returns the mutations. A mechanism that is enforced twice, by the
// planner and again by the ledger, is removed from both.
func listMutations() []mutation {
	removeBudgetRecheck := edit{"ledger/invariants.go", "cell.Timeline.FindOvercommit(now); found {", "cell.Timeline.FindOvercommit(now); found && false {"}
	return []mutation{
		{"epoch-check", []edit{
			{"planner/checkpoints.go", " || task.Epoch != instance.Epoch || task.Cell != cellName {", " {"},
			{"planner/checkpoints.go", "content.GetEpoch() != old.Epoch || ", ""},
			{"ledger/task_invariants.go", " || content.GetEpoch() != old.Epoch {", " {"},
			{"ledger/task_invariants.go", "if task.Epoch != expectedEpoch {", "if task.Epoch != expectedEpoch && !IsFinished(task) {"},
		}},
		{"verification-before-transfer", []edit{
			{"agent/core/commit.go", "case ledger.HasData(k.content) && k.replicas == nil:", "case ledger.HasData(k.content) && k.replicas == nil && k.purpose != PurposeHandoff:"},
			{"planner/checkpoints.go", "c.state.IsCurrent(replica) && slices.ContainsFunc(receipts,", "len(receipts) == 0 || c.state.IsCurrent(replica) && slices.ContainsFunc(receipts,"},
		}},
		{"fsync", []edit{
			{"consensus/wal/wal.go", "err := writeAndSync(l.file, frame, l.length);", "_, err := l.file.WriteAt(frame, l.length);"},
		}},
		{"budget-recheck", []edit{removeBudgetRecheck}},
		{"budget-recheck-and-shedding", []edit{
			removeBudgetRecheck,
			{"planner/limits.go", "transaction.Tasks = plan.listRevisions(", "_ = plan.listRevisions("},
		}},
		{"deadline-wake-up", []edit{
			{"planner/backlog.go", "alarm: computeExpiry(task),", "alarm: Never,"},
		}},
		{"restart-rule", []edit{
			{"consensus/node.go", "standing: StandingProbing,", "standing: StandingActive,"},
		}},
		{"catch-up-before-voting", []edit{
			{"consensus/recovery.go", "= StandingCatchingUp, highestTerm", "= StandingActive, highestTerm"},
		}},
		{"vote-verification", []edit{
			{"consensus/election.go", "winning = n.findVerifiedQuorum()", ""},
		}},
		{"heartbeat-commit-limit", []edit{
			{"consensus/recovery.go", "if heartbeat.GetCommit() > limit {", "if heartbeat.GetCommit() > limit && false {"},
		}},
		{"clock-check", []edit{
			{"consensus/clock.go", "case sample.agreesWith(origin):", "case true:"},
		}},
	}
}
