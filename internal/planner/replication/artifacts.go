package replication

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// uploadRetention is for how many milliseconds an unfinished upload can be resumed.
	uploadRetention = 24 * 3_600_000
	// SubmissionLease is for how many milliseconds after a pin its submission may be decided.
	// The pins within pinRenewalInterval share one commit.
	SubmissionLease    = 5_000
	pinRenewalInterval = 1_000
)

// ChangeArtifact creates, commits, pins, unpins or deletes an artifact.
func (m *Manager) ChangeArtifact(now int64, command *ledgerpb.ArtifactCommand) *ledgerpb.Result {
	old := m.state.FindArtifact(command.Tenant, command.Name)
	if create := command.GetCreate(); create != nil {
		return m.createArtifact(now, command, old)
	}
	if old == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "artifact %q does not exist", command.Name)
	}
	if command.ObjectId != 0 && command.ObjectId != old.Id {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "artifact %q has generation=%d, which is not the one to delete", command.Name, old.Id)
	}
	object := proto.CloneOf(old)
	switch kind := command.Kind.(type) {
	case *ledgerpb.ArtifactCommand_Commit:
		if old.Content != nil {
			// An artifact of an earlier release gets its size from a later commit of the same content.
			if old.UnpackedBytes > 0 || kind.Commit.UnpackedBytes == 0 || !proto.Equal(old.Content, kind.Commit.Content) {
				return &ledgerpb.Result{Object: old}
			}
			object.UnpackedBytes, object.ImageArchitecture = kind.Commit.UnpackedBytes, kind.Commit.ImageArchitecture
			break
		}
		if !ledger.HasData(kind.Commit.Content) || kind.Commit.Content.Sequence == 0 ||
			m.acknowledgeContent(object, kind.Commit.Content, kind.Commit.Receipts, nil) == nil {
			if planned := m.planUploadReplicas(now, old); planned != old {
				m.committer.CallRecord = nil // This transaction is not the call's effect.
				m.commitObject(now, planned)
			}
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES, "artifact %q lacks the required copies", command.Name)
		}
		if len(object.Labels) > 0 && object.ArrivalSequence == 0 {
			object.ArrivalSequence, object.ArrivedAt = m.state.Sequence()+1, now
		}
		object.ExpiresAt = now + m.getObjectRetention()
		object.UnpackedBytes, object.ImageArchitecture = kind.Commit.UnpackedBytes, kind.Commit.ImageArchitecture
	case *ledgerpb.ArtifactCommand_PinUntil:
		if old.Content == nil {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "the upload of artifact %q is incomplete", command.Name)
		}
		deadline := max(now, command.LatestTime) + SubmissionLease
		if kind.PinUntil <= old.PinnedUntil && deadline-pinRenewalInterval < old.SubmissionDeadline {
			return &ledgerpb.Result{Object: old}
		}
		// The deadline always grows, so that an unpin that was prepared earlier is refused.
		object.PinnedUntil, object.SubmissionDeadline = max(old.PinnedUntil, kind.PinUntil), max(old.SubmissionDeadline+1, deadline)
	case *ledgerpb.ArtifactCommand_Unpin:
		if kind.Unpin.ObjectId != old.Id || kind.Unpin.SubmissionDeadline != old.SubmissionDeadline {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "artifact %q was pinned again", command.Name)
		}
		object.PinnedUntil = min(old.PinnedUntil, kind.Unpin.PinnedUntil)
	case *ledgerpb.ArtifactCommand_Delete:
		if m.getPinExpiry(old) > now {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "artifact %q is an input of an unfinished task or of a schedule", command.Name)
		}
		if old.Content != nil && m.state.IsReconciling() {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard is being restored, and does not know yet whether a task needs artifact %q", command.Name)
		}
		object.Deleted = true
	}
	return m.commitObject(now, object)
}

// planUploadReplicas returns a copy of old, an incomplete artifact, that replaces its unreachable replicas for the upload's next attempt. Without any it returns old.
func (m *Manager) planUploadReplicas(now int64, old *ledgerpb.Object) *ledgerpb.Object {
	object := proto.CloneOf(old)
	for _, replica := range object.Replicas {
		replica.Retiring = replica.Retiring || !lifecycle.IsConnected(m.state, replica.Cell) && !m.keepsSilentReplica(now, old, nil, replica.Cell, false)
	}
	if proto.Equal(object, old) || m.state.IsReconciling() {
		return old
	}
	m.PlanReplicas(now, object, nil)
	return object
}

// relocateUpload returns the record of an artifact whose upload is repeated. If none of its replicas can take the upload, it moves to
// connected cells. That discards the staged parts, and so requires that those cells can complete it.
func (m *Manager) relocateUpload(now int64, old *ledgerpb.Object) *ledgerpb.Object {
	isConnected := func(cell string) bool { return lifecycle.IsConnected(m.state, cell) }
	if old.Content != nil || slices.ContainsFunc(listActiveReplicas(old, ""), isConnected) {
		return old
	}
	if planned := m.planUploadReplicas(now, old); planned != old && m.state.AreSufficientHoldersOf(planned, listActiveReplicas(planned, ""), "") {
		m.commitObject(now, planned)
	}
	return m.state.Object(old.Id)
}

// getPinExpiry returns until when the artifact is pinned. PinnedUntil is a deadline in another shard's time, so
// only an unpin, which follows a scan of the unfinished tasks, ends the pin.
func (m *Manager) getPinExpiry(artifact *ledgerpb.Object) int64 {
	if artifact.PinnedUntil != 0 {
		return timeline.Forever
	}
	return artifact.PinnedUntil
}

func (m *Manager) createArtifact(now int64, command *ledgerpb.ArtifactCommand, existing *ledgerpb.Object) *ledgerpb.Result {
	create := command.GetCreate()
	if existing != nil {
		if existing.Digest != create.Digest || existing.IsDirectory != create.IsDirectory {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS, "artifact %q exists with other content", command.Name)
		}
		if len(create.Labels) > 0 && !maps.Equal(ledger.ToLabelMap(existing.Labels), ledger.ToLabelMap(create.Labels)) {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS, "artifact %q exists with other labels", command.Name)
		}
		if existing.HomePlatform != "" && !create.PlatformOnly && !m.hasNoCopy(existing) {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS, "artifact %q exists with copies on platform %q only", command.Name, existing.HomePlatform)
		}
		// A complete artifact of the whole fleet is safer than the one that the call asks for. Any other would get its copies on the wrong platforms.
		if origin := m.FindPlatformOf(create.OriginCell); create.PlatformOnly && origin != nil && existing.HomePlatform != origin.Name &&
			(existing.HomePlatform != "" || existing.Content == nil) && !m.hasNoCopy(existing) {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS, "artifact %q exists for other platforms than %q; use another name, or delete it", command.Name, origin.Name)
		}
		if existing.Content != nil && m.state.PredatesRestore(existing.Id) && m.countCellsWithoutInventory("") > 0 {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard is being restored, and does not know yet whether cells still hold artifact %q", command.Name)
		}
		if !m.hasNoCopy(existing) {
			return m.renewArtifact(now, m.relocateUpload(now, m.reviewOrigin(now, existing, create)))
		}
	}
	used := m.artifactUsage[command.Tenant]
	if existing != nil {
		used.count, used.byteCount = used.count-1, used.byteCount-existing.ReservedBytes
	}
	if used.count >= MaxArtifactCount {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_STORAGE_QUOTA, "the tenant has %d artifacts in this shard, which is the limit", used.count)
	}
	if refusal := m.planner.CheckStorageQuota(command.Tenant, used.byteCount, create.SizeBytes); refusal != nil {
		return refusal
	}
	object := &ledgerpb.Object{
		Id: m.state.Sequence() + 1, Tenant: command.Tenant, Name: command.Name, Digest: create.Digest, IsDirectory: create.IsDirectory,
		ReservedBytes: create.SizeBytes, CreatedAt: now, ExpiresAt: now + uploadRetention, Labels: create.Labels,
	}
	if refusal := m.setOrigin(now, object, create); refusal != nil {
		return refusal
	}
	m.addMissingReplicas(now, object, nil, "")
	if !m.state.AreSufficientHoldersOf(object, listActiveReplicas(object, ""), "") {
		return m.refuseForLackOfHolders(object)
	}
	if existing != nil {
		// The upload replaces an artifact that has lost every copy. Tasks name it by its name, and so find the new one.
		deleted := proto.CloneOf(existing)
		deleted.Deleted = true
		if result := m.commitObject(now, deleted); result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
			return result
		}
		object.Id, object.PinnedUntil, object.SubmissionDeadline = m.state.Sequence()+1, existing.PinnedUntil, existing.SubmissionDeadline
		// A task without the digest of its input takes a later creation for other content.
		object.CreatedAt = existing.CreatedAt
		object.Labels, object.ArrivalSequence, object.ArrivedAt = existing.Labels, existing.ArrivalSequence, existing.ArrivedAt
	}
	return m.commitObject(now, object)
}

// renewArtifact restarts the retention of an artifact whose content is uploaded again. It never shortens one that a call has confirmed.
func (m *Manager) renewArtifact(now int64, old *ledgerpb.Object) *ledgerpb.Result {
	expiresAt := now + uploadRetention
	if old.Content != nil {
		expiresAt = now + m.getObjectRetention()
	}
	if expiresAt <= old.ExpiresAt {
		return &ledgerpb.Result{Object: old}
	}
	object := proto.CloneOf(old)
	object.ExpiresAt = expiresAt
	return m.commitObject(now, object)
}

// MaxArtifactCount bounds a tenant's artifacts in one shard. However small, each is a record in every replica's memory.
const MaxArtifactCount = 100_000

type artifactUsage struct {
	count     int
	byteCount int64
}

// countArtifact adds an artifact to its tenant's usage, multiplied by sign.
func (m *Manager) countArtifact(artifact *ledgerpb.Object, sign int) {
	used := m.artifactUsage[artifact.Tenant]
	used.count, used.byteCount = used.count+sign, used.byteCount+int64(sign)*artifact.ReservedBytes
	m.artifactUsage[artifact.Tenant] = used
	if used.count == 0 {
		delete(m.artifactUsage, artifact.Tenant)
	}
}

// refuseForLackOfHolders returns the refusal of a new artifact, which tells a lack of contact from a lack of storage.
func (m *Manager) refuseForLackOfHolders(object *ledgerpb.Object) *ledgerpb.Result {
	var connected []string
	for cell := range m.state.Cells("") {
		if lifecycle.IsConnected(m.state, cell.Name) {
			connected = append(connected, cell.Name)
		}
	}
	if !m.state.AreSufficientHoldersOf(object, connected, "") {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "too few cells or platforms are in contact and in service to hold the artifact's copies; connected_cell_count=%d", len(connected))
	}
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "too few connected cells have %d bytes of free storage", object.ReservedBytes)
}
