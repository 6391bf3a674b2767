package ledger

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The ranks, in ascending order.
const (
	RankLease       = ledgerpb.Rank_RANK_LEASE
	RankExcessBatch = ledgerpb.Rank_RANK_EXCESS_BATCH
	RankDominant    = ledgerpb.Rank_RANK_DOMINANT
	RankBatch       = ledgerpb.Rank_RANK_BATCH
	RankExcess      = ledgerpb.Rank_RANK_EXCESS
	RankStandard    = ledgerpb.Rank_RANK_STANDARD
	RankCritical    = ledgerpb.Rank_RANK_CRITICAL
)

// IsBeyondShare reports whether rank yields to every task that is within its tenant's share.
func IsBeyondShare(rank ledgerpb.Rank) bool { return rank == RankExcessBatch || rank == RankDominant }

// GetPriorityRank returns the rank of a task that is within every share.
func GetPriorityRank(spec *ledgerpb.Spec) ledgerpb.Rank {
	switch spec.Priority {
	case umbrav1.Priority_PRIORITY_CRITICAL:
		return RankCritical
	case umbrav1.Priority_PRIORITY_BATCH:
		return RankBatch
	}
	return RankStandard
}

// GetRank returns the task's stored rank, or that of its priority if it has none. An overrunning or borrowing job has RankLease.
func GetRank(task *ledgerpb.Task) ledgerpb.Rank {
	if IsOverrunning(task) || IsBorrowing(task) {
		return RankLease
	}
	return cmp.Or(task.Rank, GetPriorityRank(task.Spec))
}

// Outranks reports whether task with rank precedes other with otherRank: by rank, then by priority, then by the earlier first start. other has started.
func Outranks(task *ledgerpb.Task, rank ledgerpb.Rank, other *ledgerpb.Task, otherRank ledgerpb.Rank) bool {
	return cmp.Or(cmp.Compare(rank, otherRank), cmp.Compare(task.Spec.Priority, other.Spec.Priority), cmp.Compare(other.StartedAt, cmp.Or(task.StartedAt, other.StartedAt))) > 0
}

// minSheddingSlack is the slack, in milliseconds, that a job needs to outlast
// its cell's own enforcement of a cut, until the planner has answered that cut.
const minSheddingSlack = 3_000

// SheddingKey orders the jobs of a cell whose profiles exceed its limits. Both the planner and the agent take power from the lowest key first.
type SheddingKey struct {
	// Class is the job's rank, raised above every rank but RankCritical if a suspension would cost the job its deadline.
	Class             int
	forbidsSuspension int
	slackSeconds      int64
	power             int64
}

// NewSheddingKey returns the key of a task that has the given rank.
func NewSheddingKey(task *ledgerpb.Task, rank ledgerpb.Rank) SheddingKey {
	slack := task.Spec.Deadline
	if count := len(task.Reservation); count > 0 {
		slack -= task.Reservation[count-1].End
	}
	key := SheddingKey{Class: int(rank), slackSeconds: slack / 1000, power: task.Spec.Power}
	if rank == RankCritical || rank != RankLease && slack < minSheddingSlack && IsStarted(task) {
		key.Class += int(RankCritical)
	}
	if task.Spec.ForbidSuspension {
		key.forbidsSuspension = 1
	}
	return key
}

// Compare is negative if k loses its power before other: by class, then a job that may be suspended, then the most slack, then the least power.
func (k SheddingKey) Compare(other SheddingKey) int {
	if k.Class != other.Class {
		return k.Class - other.Class
	}
	return cmp.Or(k.forbidsSuspension-other.forbidsSuspension, cmp.Compare(other.slackSeconds, k.slackSeconds), cmp.Compare(k.power, other.power))
}
