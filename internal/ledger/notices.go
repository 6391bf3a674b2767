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

// MakeNotice returns the notice of the transaction with sequence, which replaces old or nil with task. It is nil without a cancellation, an update or a requeue.
func MakeNotice(sequence uint64, old, task *ledgerpb.Task) *ledgerpb.TaskNotice {
	newNotice := func(amendment *ledgerpb.Amendment) *ledgerpb.TaskNotice {
		return &ledgerpb.TaskNotice{TaskId: task.Id, RequestDigest: DigestRequest(task), Sequence: sequence, Amendment: amendment}
	}
	switch spec := task.Spec; {
	case task.Status == ledgerpb.Status_STATUS_CANCELLED:
		notice := newNotice(nil)
		if content := task.Checkpoint.GetContent(); content != nil {
			notice.LastVersion = &ledgerpb.Content{Epoch: content.Epoch, Sequence: content.Sequence}
		}
		return notice
	case old == nil && task.RequeueCount > 0:
		notice := newNotice(GetAmendment(spec))
		notice.Requeue = &ledgerpb.StoredVersion{ObjectId: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, LastProducerId: FindLastProducerID(spec)}
		return notice
	case old != nil && spec.GetOriginal() != nil && old.Spec.GetRevision() != spec.Revision && !proto.Equal(GetAmendment(old.Spec), GetAmendment(spec)):
		return newNotice(GetAmendment(spec))
	}
	return nil
}
