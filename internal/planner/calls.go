package planner

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// Clients and servers resend a call, and an abandoned attempt may arrive after a
// later call that it would undo. The ledger therefore records the outcome of each
// command that has a call ID, in the transaction that carries its effect.
//
// The records are hashed into buckets. A bucket is a setting that holds its last
// callsPerBucket records, so nothing needs to expire. Each tenant has its own
// buckets, and cannot displace the records of the operators or of another tenant.
const (
	callsPerBucket      = 64
	operatorBucketCount = 1024
	tenantBucketCount   = 64
	// callRecordBytes is a call ID and a ledgerpb.Refusal.
	callRecordBytes = 8 + 1
)

// callKey locates the record of a call. Its id is 0 if the command needs none.
type callKey struct {
	id     uint64
	bucket string
	// isRefusalOnly omits the record of a success. A task that was cancelled or approved stays so.
	isRefusalOnly bool
}

func getCallKey(command *ledgerpb.Command) callKey {
	if id := command.GetArtifact().GetCallId(); id != 0 {
		return callKey{id: id, bucket: fmt.Sprintf("calls/tenant/%q/%d", command.GetArtifact().Tenant, id%tenantBucketCount)}
	}
	if id := command.Audit.GetCallId(); id != 0 {
		return callKey{id: id, bucket: fmt.Sprintf("calls/operator/%d", id%operatorBucketCount)}
	}
	if call := command.TaskCall; call != nil {
		return callKey{id: call.Id, bucket: fmt.Sprintf("calls/task/%q/%d", call.Tenant, call.Id%tenantBucketCount), isRefusalOnly: command.GetUpdate() == nil && command.GetRequeue() == nil && command.GetCancelTasks() == nil}
	}
	return callKey{}
}

// executeOnce runs command, unless an earlier attempt of its call has had a final outcome.
func (p *Planner) executeOnce(now int64, command *ledgerpb.Command, key callKey) *ledgerpb.Result {
	for record := range slices.Chunk(p.state.Setting(key.bucket).GetValue(), callRecordBytes) {
		if binary.BigEndian.Uint64(record) == key.id {
			return p.answerRepeatedCall(command, ledgerpb.Refusal(record[callRecordBytes-1]))
		}
	}
	if !key.isRefusalOnly {
		p.committer.CallRecord = p.appendCallRecord(key, ledgerpb.Refusal_REFUSAL_NONE)
	}
	result := p.executeCommand(now, command)
	needsRecord := p.committer.CallRecord != nil || key.isRefusalOnly && result.Refusal == ledgerpb.Refusal_REFUSAL_NOT_FOUND
	if needsRecord && isFinalOutcome(result.Refusal) {
		// The command changed nothing, and must change nothing in a later state either.
		p.committer.CallRecord, p.committer.Audit = p.appendCallRecord(key, result.Refusal), nil
		result = p.committer.CommitResult(p.committer.NewTransaction(now), result)
	}
	p.committer.CallRecord = nil
	return result
}

// isFinalOutcome reports whether nobody retries a command that ended with refusal.
func isFinalOutcome(refusal ledgerpb.Refusal) bool {
	switch refusal {
	case ledgerpb.Refusal_REFUSAL_NONE, ledgerpb.Refusal_REFUSAL_NOT_FOUND, ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS,
		ledgerpb.Refusal_REFUSAL_WRONG_STATE, ledgerpb.Refusal_REFUSAL_STORAGE_QUOTA:
		return true
	}
	return false
}

// appendCallRecord returns the call's bucket as the next transaction must write it.
func (p *Planner) appendCallRecord(key callKey, refusal ledgerpb.Refusal) *ledgerpb.Setting {
	records := p.state.Setting(key.bucket).GetValue()
	records = slices.Clone(records[max(0, len(records)-(callsPerBucket-1)*callRecordBytes):])
	records = append(binary.BigEndian.AppendUint64(records, key.id), byte(refusal))
	return &ledgerpb.Setting{Key: key.bucket, Value: records, Revision: p.state.Sequence() + 1}
}

func (p *Planner) answerRepeatedCall(command *ledgerpb.Command, refusal ledgerpb.Refusal) *ledgerpb.Result {
	if refusal != ledgerpb.Refusal_REFUSAL_NONE {
		return commit.Refuse(refusal, "an earlier attempt of this call was refused; make a new call to learn the present reason")
	}
	result := &ledgerpb.Result{Repeated: true}
	if artifact := command.GetArtifact(); artifact.GetCreate() != nil {
		result.Object = p.state.FindArtifact(artifact.Tenant, artifact.Name)
		if result.Object.GetDigest() != artifact.GetCreate().Digest {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "artifact %q was deleted after this call created it", artifact.Name)
		}
	}
	return result
}
