package ledger

import (
	"hash/fnv"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// MaxNoticesPerCell is the number of notices that a cell keeps. It discards the oldest.
const MaxNoticesPerCell = 1 << 15

// DigestRequest returns TaskNotice.RequestDigest for task.
func DigestRequest(task *ledgerpb.Task) uint64 {
	digest := fnv.New64a()
	digest.Write([]byte(task.Tenant + "\x00" + task.RequestId))
	return digest.Sum64()
}

// MakeNotice returns the notice of the transaction with sequence, which replaces old or nil with task. It is nil without a cancellation or an update.
func MakeNotice(sequence uint64, old, task *ledgerpb.Task) *ledgerpb.TaskNotice {
	var amendment *ledgerpb.Amendment
	if task.Status != ledgerpb.Status_STATUS_CANCELLED {
		spec, oldSpec := task.Spec, old.GetSpec()
		if spec.GetOriginal() == nil || oldSpec != nil && (oldSpec.Revision == spec.Revision || proto.Equal(GetAmendment(oldSpec), GetAmendment(spec))) {
			return nil
		}
		amendment = GetAmendment(spec)
	}
	return &ledgerpb.TaskNotice{TaskId: task.Id, RequestDigest: DigestRequest(task), Sequence: sequence, Amendment: amendment}
}
