package ledger

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// PointerCutoffKey is the setting that holds a PointerCutoff.
const PointerCutoffKey = "pointer-cutoff"

// PointerCutoff is what a shard has last learned about expiry on all shards.
type PointerCutoff struct {
	// Every task that finished before Time has expired, and any task that is late by then has a later pointer.
	Time      int64
	CheckedAt int64
}

// Encode returns the value of the setting.
func (c PointerCutoff) Encode() []byte {
	return binary.AppendVarint(binary.AppendVarint(nil, c.Time), c.CheckedAt)
}

// DecodePointerCutoff returns the zero PointerCutoff for an empty value.
func DecodePointerCutoff(value []byte) PointerCutoff {
	time, length := binary.Varint(value)
	checkedAt, _ := binary.Varint(value[length:])
	return PointerCutoff{Time: time, CheckedAt: checkedAt}
}

// ComputeDeletionLimit returns the time before which the retention of a pointer must have begun for a shard with policy to delete it.
// A task that is not late finishes at least maxExpiryPause before the retention of its pointer begins.
func (c PointerCutoff) ComputeDeletionLimit(policy *ledgerpb.Policy) int64 {
	if policy.ShardCount <= 1 {
		return math.MaxInt64
	}
	return c.Time + maxExpiryPause
}

// GetOwnership returns the ownership of a task or a pointer, which is implicit in the first record of a request ID.
func GetOwnership(task *ledgerpb.Task) *ledgerpb.Ownership {
	if task.Ownership != nil {
		return task.Ownership
	}
	return &ledgerpb.Ownership{ClaimedAt: task.SubmittedAt}
}

// CompareOwnership is negative if a precedes b. Either may be nil.
func CompareOwnership(a, b *ledgerpb.Ownership) int {
	return cmp.Or(cmp.Compare(a.GetClaimedAt(), b.GetClaimedAt()), cmp.Compare(a.GetTransferCount(), b.GetTransferCount()))
}

// IsPointerSuperseded reports whether task, which may be nil, is a pointer that must not answer submit: submit has a later
// ownership, or this shard is the owner, or a slot brings another owner with it, or the pointer must last for a later deadline.
func IsPointerSuperseded(task *ledgerpb.Task, submit *ledgerpb.SubmitCommand) bool {
	if task.GetStatus() != ledgerpb.Status_STATUS_FORWARDED || !submit.GetHasOwner() {
		return false
	}
	hasTransfer := task.Ownership.GetTransferCount() > 0 || submit.Ownership.GetTransferCount() > 0
	if order := CompareOwnership(submit.Ownership, GetOwnership(task)); hasTransfer && (order != 0 || submit.IsTransfer) {
		return order > 0
	}
	return submit.ForwardTo == nil || *submit.ForwardTo != task.OwnerShard || !CoversDeadline(task, submit.Spec.GetDeadline())
}
