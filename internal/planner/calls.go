package planner

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// Clients and servers resend a call, and an abandoned attempt may arrive after a
// later call that it would undo. The ledger therefore records the outcome of each
// command that has a call ID, in the transaction that carries its effect.
//
// The records are hashed into buckets. Each tenant has its own buckets, and cannot displace
// the records of the operators or of another tenant. A bucket is a setting. Once it has
// callsPerBucket records, they move to a page: a setting whose key extends the bucket's by the time.
const (
	// A page is deleted after callRetention, or after minCallRetention if its bucket has maxPageCount pages.
	// Until then such a bucket refuses new calls. The last page always stays. Both are in milliseconds.
	callRetention    = 24 * 3_600_000
	minCallRetention = 10 * 60_000
	maxPageCount     = 256

	callsPerBucket      = 64
	operatorBucketCount = 1024
	tenantBucketCount   = 64
	// callRecordBytes is a call ID and a ledgerpb.Refusal.
	callRecordBytes = 8 + 1
	taskCallPrefix  = "calls/task/"
)

// callKey locates the record of a call. Its id is 0 if the command needs none.
type callKey struct {
	id     uint64
	bucket string
}

func getCallKey(command *ledgerpb.Command) callKey {
	if id := command.GetArtifact().GetCallId(); id != 0 {
		return callKey{id: id, bucket: fmt.Sprintf("calls/tenant/%q/%d", command.GetArtifact().Tenant, id%tenantBucketCount)}
	}
	if id := command.Audit.GetCallId(); id != 0 {
		return callKey{id: id, bucket: fmt.Sprintf("calls/operator/%d", id%operatorBucketCount)}
	}
	if call := command.TaskCall; call != nil {
		return callKey{id: call.Id, bucket: fmt.Sprintf("%s%q/%d", taskCallPrefix, call.Tenant, call.Id%tenantBucketCount)}
	}
	return callKey{}
}

// executeOnce runs command, unless an earlier attempt of its call has had a final outcome.
func (p *Planner) executeOnce(now int64, command *ledgerpb.Command, key callKey) *ledgerpb.Result {
	return p.recordCall(now, command, key, nil, func() *ledgerpb.Result { return p.executeCommand(now, command) })
}

// RecordAnswer makes answer the outcome of the call of command, which names the finished task. A
// delayed attempt then spares the task after a requeue. It returns the call's outcome.
func (p *Planner) RecordAnswer(now int64, command *ledgerpb.Command, finished *ledgerpb.Task, answer *ledgerpb.Result) *ledgerpb.Result {
	key := getCallKey(command)
	if key.id == 0 || finished.Status == ledgerpb.Status_STATUS_FORWARDED {
		return answer
	}
	return p.recordCall(max(now, p.state.Time()), command, key, finished, func() *ledgerpb.Result { return answer })
}

// getVerdictKey returns the task that command cancels, approves or denies, or nil.
func getVerdictKey(command *ledgerpb.Command) *ledgerpb.TaskKey {
	return cmp.Or(command.GetCancel(), command.GetApprove().GetKey())
}

// recordCall returns the recorded outcome of the call, or else records that of execute. finished may be nil.
func (p *Planner) recordCall(now int64, command *ledgerpb.Command, key callKey, finished *ledgerpb.Task, execute func() *ledgerpb.Result) *ledgerpb.Result {
	pages := p.listCallPages(key)
	for _, setting := range append(slices.Clip(pages), p.state.Setting(key.bucket)) {
		for id, refusal := range listCallRecords(setting) {
			if id == key.id {
				return p.answerRepeatedCall(command, finished, refusal)
			}
		}
	}
	if len(pages) >= maxPageCount && pages[0].Key > formatPagePrefix(key, now-minCallRetention) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard cannot remember more calls of the last %d minutes", minCallRetention/60_000)
	}
	// A Refuse without a refusal only looks for a record.
	_, isRefuse := command.Kind.(*ledgerpb.Command_Refuse)
	isRefusalOnly := command.TaskCall != nil && isRefuse
	if !isRefusalOnly {
		p.committer.CallRecord = p.appendCallRecord(now, key, pages, ledgerpb.Refusal_REFUSAL_NONE)
	}
	result := execute()
	needsRecord := p.committer.CallRecord != nil || isRefusalOnly && (result.Refusal == ledgerpb.Refusal_REFUSAL_NOT_FOUND || command.GetRefuse() != ledgerpb.Refusal_REFUSAL_NONE)
	if needsRecord && isFinalOutcome(result.Refusal) {
		// The command changed nothing, and must change nothing in a later state either.
		p.committer.CallRecord, p.committer.Audit = p.appendCallRecord(now, key, pages, result.Refusal), nil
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

// listCallRecords yields the call IDs and outcomes in a bucket or a page, which may be nil.
func listCallRecords(setting *ledgerpb.Setting) iter.Seq2[uint64, ledgerpb.Refusal] {
	return func(yield func(uint64, ledgerpb.Refusal) bool) {
		for record := range slices.Chunk(setting.GetValue(), callRecordBytes) {
			if !yield(binary.BigEndian.Uint64(record), ledgerpb.Refusal(record[callRecordBytes-1])) {
				return
			}
		}
	}
}

func formatPagePrefix(key callKey, time int64) string {
	return fmt.Sprintf("%s/%016x", key.bucket, max(0, time))
}

// listCallPages returns the pages of the call's bucket, oldest first.
func (p *Planner) listCallPages(key callKey) (pages []*ledgerpb.Setting) {
	prefix := key.bucket + "/"
	for setting := range p.state.Settings(prefix) {
		if !strings.HasPrefix(setting.Key, prefix) {
			break
		}
		pages = append(pages, setting)
	}
	return pages
}

// appendCallRecord returns the settings that the next transaction must write to record the call.
func (p *Planner) appendCallRecord(now int64, key callKey, pages []*ledgerpb.Setting, refusal ledgerpb.Refusal) (settings []*ledgerpb.Setting) {
	records, sequence := p.state.Setting(key.bucket).GetValue(), p.state.Sequence()+1
	if len(records) >= callsPerBucket*callRecordBytes {
		firstKeptKey := formatPagePrefix(key, p.state.ComputeRetention(now).GetExpiryTime()-callRetention)
		for index, page := range pages {
			if page.Key < firstKeptKey || len(pages)-index >= maxPageCount {
				settings = append(settings, &ledgerpb.Setting{Key: page.Key})
			}
		}
		settings = append(settings, &ledgerpb.Setting{Key: fmt.Sprintf("%s/%016x", formatPagePrefix(key, now), sequence), Value: records, Revision: sequence})
		records = nil
	}
	records = append(binary.BigEndian.AppendUint64(slices.Clip(records), key.id), byte(refusal))
	return append(settings, &ledgerpb.Setting{Key: key.bucket, Value: records, Revision: sequence})
}

// ListRefusedCalls returns about maxCount of the recorded calls that found no task. A token is the key of a setting.
func (p *Planner) ListRefusedCalls(token []byte, maxCount int) (calls []*ledgerpb.TaskCall, nextToken []byte) {
	const maxSettingCount = 2000
	settingCount := 0
	for setting := range p.state.Settings(max(string(token), taskCallPrefix)) {
		suffix, isTaskCall := strings.CutPrefix(setting.Key, taskCallPrefix)
		if !isTaskCall {
			break
		}
		if len(calls) >= maxCount || settingCount == maxSettingCount {
			return calls, []byte(setting.Key)
		}
		settingCount++
		// getCallKey has quoted the tenant.
		quoted, _ := strconv.QuotedPrefix(suffix)
		tenant, _ := strconv.Unquote(quoted)
		for id, refusal := range listCallRecords(setting) {
			if refusal == ledgerpb.Refusal_REFUSAL_NOT_FOUND {
				calls = append(calls, &ledgerpb.TaskCall{Tenant: tenant, Id: id})
			}
		}
	}
	return calls, nil
}

func (p *Planner) answerRepeatedCall(command *ledgerpb.Command, finished *ledgerpb.Task, refusal ledgerpb.Refusal) *ledgerpb.Result {
	result := &ledgerpb.Result{Refusal: refusal, Repeated: refusal == ledgerpb.Refusal_REFUSAL_NONE}
	if key := getVerdictKey(command); key != nil && refusal != ledgerpb.Refusal_REFUSAL_NOT_FOUND {
		result.Task = cmp.Or(finished, p.state.FindTask(key.Tenant, key.RequestId))
		if result.Task == nil {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "task %q has expired since an earlier attempt of this call", key.RequestId)
		}
	}
	if !result.Repeated {
		result.Message = "an earlier attempt of this call was refused; make a new call to learn the present reason"
		return result
	}
	if artifact := command.GetArtifact(); artifact.GetCreate() != nil {
		result.Object = p.state.FindArtifact(artifact.Tenant, artifact.Name)
		if result.Object.GetDigest() != artifact.GetCreate().Digest {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "artifact %q was deleted after this call created it", artifact.Name)
		}
	}
	return result
}
