package agent

import (
	"encoding/json"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// snapshotLabel is the metadata of a task's checkpoint or result. It tells a
// holder, which has no record of the task, what it holds. An artifact has no
// label, and neither has a pre-copy, from which nothing may resume.
type snapshotLabel struct {
	Tenant      string          `json:"tenant"`
	RequestID   string          `json:"request_id"`
	WorkDone    int64           `json:"work_done"`
	OutputCount uint64          `json:"output_count"`
	Image       *ledgerpb.Image `json:"image,omitempty"`
	// OutputsAheadCount is Checkpoint.OutputsAheadCount.
	OutputsAheadCount uint64 `json:"outputs_ahead_count,omitempty"`
	// Ancestry is Checkpoint.Ancestry.
	Ancestry *ledgerpb.Ancestry `json:"ancestry,omitempty"`
	// NewOutputs lets a restored ledger record the version as a recovery point.
	NewOutputs []*umbrav1.Output `json:"new_outputs,omitempty"`
	// Exit lets a restored ledger give a task the outcome of its result.
	Exit *ledgerpb.StoredExit `json:"exit,omitempty"`
	// LastProducerID is StoredVersion.LastProducerId.
	LastProducerID uint64 `json:"last_producer_id,omitempty"`
	// FailedDependencyMask is StoredVersion.FailedDependencyMask.
	FailedDependencyMask []byte `json:"failed_dependency_mask,omitempty"`
}

func readLabel(snapshot checkpoint.Snapshot) (label snapshotLabel, exists bool) {
	exists = json.Unmarshal(snapshot.Metadata, &label) == nil
	return label, exists
}

// getTreeDigest returns the digest of tree as the ledger has it, which is nil for an absent tree.
func getTreeDigest(tree checkpoint.Tree) []byte {
	if !tree.Exists() {
		return nil
	}
	return tree.Digest[:]
}

// recordCopyEvent reports an event for a version that has a label, and returns whether it has.
func (c *cell) recordCopyEvent(kind umbrav1.JobEventKind, snapshot checkpoint.Snapshot) (hasLabel bool) {
	label, hasLabel := readLabel(snapshot)
	if hasLabel {
		c.RecordEvent(&umbrav1.JobEvent{
			Kind: kind, Cell: c.name, Tenant: label.Tenant, RequestId: label.RequestID,
			Epoch: snapshot.Version.Epoch, CheckpointVersion: snapshot.Version.Sequence, StateDigest: getTreeDigest(snapshot.State),
		})
	}
	return hasLabel
}

// listVersions returns the stored versions, except pre-copies.
func (c *cell) listVersions() ([]*ledgerpb.StoredVersion, error) {
	ids, err := c.store.ListObjects()
	if err != nil {
		return nil, err
	}
	var versions []*ledgerpb.StoredVersion
	for _, id := range ids {
		snapshots, err := c.store.ListSnapshots(id)
		if err != nil {
			return nil, err
		}
		for _, snapshot := range snapshots {
			if label, hasLabel := readLabel(snapshot); hasLabel || !snapshot.State.Exists() {
				versions = append(versions, &ledgerpb.StoredVersion{
					ObjectId: uint64(id), Tenant: label.Tenant, RequestId: label.RequestID, Exit: label.Exit,
					LastProducerId: label.LastProducerID, FailedDependencyMask: label.FailedDependencyMask,
					Checkpoint: &ledgerpb.Checkpoint{
						Content: describeSnapshot(snapshot), WorkDone: label.WorkDone, OutputCount: label.OutputCount, OutputsAheadCount: label.OutputsAheadCount,
						Ancestry: label.Ancestry, NewOutputs: label.NewOutputs,
					},
				})
			}
		}
	}
	return versions, nil
}
