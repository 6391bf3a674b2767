package ledger

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// MaxNoticesPerCell is the number of notices that a cell keeps. It discards the oldest.
const MaxNoticesPerCell = 1 << 15

// MaxNoticeBlockers is the most entries of StoredVersion.FirstBlockerIds.
const MaxNoticeBlockers = 8

// NoticePrefix precedes a task's id and request digest in the key of a setting, until a restore finishes. The value is a TaskNotices.
const NoticePrefix = "restore/notices/"

// DigestRequest returns TaskNotice.RequestDigest for task.
func DigestRequest(task *ledgerpb.Task) uint64 {
	digest := fnv.New64a()
	digest.Write([]byte(task.Tenant + "\x00" + task.RequestId))
	return digest.Sum64()
}

// NewTaskChangeRecord returns the notice of the transaction with sequence, which replaces old or nil with task. It is nil without a cancellation, an update or a requeue.
// The rejection of a synthetic task with a checkpoint counts as a cancellation, because both leave only a version without its state on the cells.
func NewTaskChangeRecord(sequence uint64, old, task *ledgerpb.Task) *ledgerpb.TaskNotice {
	spec := task.Spec
	isRejection := task.Status == ledgerpb.Status_STATUS_REJECTED && spec.GetExec() == nil && HasData(task.Checkpoint.GetContent())
	isCancellation, isRequeue := task.Status == ledgerpb.Status_STATUS_CANCELLED || isRejection, old == nil && task.RequeueCount > 0
	isUpdate := old != nil && spec.GetOriginal() != nil && old.Spec.GetRevision() != spec.Revision && !proto.Equal(GetAmendment(old.Spec), GetAmendment(spec))
	if !isCancellation && !isRequeue && !isUpdate {
		return nil
	}
	notice := &ledgerpb.TaskNotice{TaskId: task.Id, RequestDigest: DigestRequest(task), Sequence: sequence, RequeueCount: task.RequeueCount}
	if isRejection {
		notice.Rejection = task.Decision
	}
	if !isCancellation {
		notice.Amendment = GetAmendment(spec)
	} else if notice.FinishedAt = task.FinishedAt; spec.GetOriginal() != nil {
		notice.FinalAmendment = GetAmendment(spec)
	}
	if isCancellation || isRequeue {
		notice.Epoch = max(task.Epoch, task.GrantedEpoch)
		if content := task.Checkpoint.GetContent(); content != nil {
			notice.LastVersion = &ledgerpb.Content{Epoch: content.Epoch, Sequence: content.Sequence}
		}
	}
	if isRequeue {
		notice.Requeue = &ledgerpb.StoredVersion{ObjectId: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, LastProducerId: FindLastProducerID(spec)}
		if blockerIDs := spec.Pipeline.GetBlockerIds(); len(blockerIDs) > 0 {
			notice.Requeue.LastBlockerId = slices.Max(blockerIDs)
			notice.Requeue.FirstBlockerIds = slices.Clone(slices.Sorted(slices.Values(blockerIDs))[:min(len(blockerIDs), MaxNoticeBlockers)])
		}
		if notice.LastVersion != nil {
			notice.LastVersion.StateTree = task.Checkpoint.Content.StateTree
		}
		if IsStarted(task) {
			notice.Epoch = task.Epoch - 1
		}
	}
	return notice
}

// FindBlocker reports whether the task with id was an unfinished dependency at requeue, and whether requeue shows that.
func FindBlocker(requeue *ledgerpb.StoredVersion, id uint64) (isBlocker, isKnown bool) {
	firstIDs := requeue.FirstBlockerIds
	isBlocker = id == requeue.LastBlockerId || slices.Contains(firstIDs, id)
	return isBlocker, isBlocker || id > requeue.LastBlockerId || len(firstIDs) > 0 && id < firstIDs[len(firstIDs)-1]
}

// DecodeNotices returns the value of setting, which is nil or has NoticePrefix.
func DecodeNotices(setting *ledgerpb.Setting) []*ledgerpb.TaskNotice {
	recorded := &ledgerpb.TaskNotices{}
	_ = proto.Unmarshal(setting.GetValue(), recorded) // Only the planner writes it.
	return recorded.Notices
}

// ListNotices returns the notices of what tenants have done in change. A transaction that writes a setting with NoticePrefix
// has only the notices that it adds there, because a restore's repetition of a change would otherwise replace a later change.
func ListNotices(change *Change) (notices []*ledgerpb.TaskNotice) {
	transaction := change.Transaction
	for _, setting := range transaction.Settings {
		if strings.HasPrefix(setting.Key, NoticePrefix) {
			return slices.DeleteFunc(DecodeNotices(setting), func(notice *ledgerpb.TaskNotice) bool { return notice.Sequence != transaction.Sequence })
		}
	}
	for index, task := range transaction.Tasks {
		if notice := NewTaskChangeRecord(transaction.Sequence, change.Tasks[index].Old, task); notice != nil {
			notices = append(notices, notice)
		}
	}
	return notices
}

// MergeAmendments returns base with the fields that changes sets. Either may be nil.
func MergeAmendments(base, changes *ledgerpb.Amendment) *ledgerpb.Amendment {
	duration := base
	if changes.GetMaxDuration() != 0 {
		duration = changes
	}
	return &ledgerpb.Amendment{
		Deadline: cmp.Or(changes.GetDeadline(), base.GetDeadline()), Priority: cmp.Or(changes.GetPriority(), base.GetPriority()),
		MaxDuration: duration.GetMaxDuration(), MayOverrun: duration.GetMayOverrun(), Size: cmp.Or(changes.GetSize(), base.GetSize()),
	}
}

// SetAmendment gives task, a new record, a spec with the fields that changes sets. It returns false if the spec already has them.
func SetAmendment(task *ledgerpb.Task, changes *ledgerpb.Amendment) bool {
	present := GetAmendment(task.Spec)
	amendment := MergeAmendments(present, changes)
	if task.Cell != "" && !IsFinished(task) { // A restore can repeat a requeue after the task has been placed with its earlier size.
		amendment.Size = present.Size
	}
	if proto.Equal(amendment, present) {
		return false
	}
	if amendment.Size.GetPower() != present.Size.GetPower() { // Both follow from the earlier power.
		task.Prediction, task.ExtraWork = nil, 0
	}
	spec := ReviseSpec(task)
	spec.Original = MergeAmendments(present, spec.Original)
	ApplyAmendment(spec, amendment)
	return true
}
