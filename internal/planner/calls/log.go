// Package calls makes each call take effect at most once.
//
// Clients and servers resend a call, and an abandoned attempt may arrive after a
// later call that it would undo. The ledger therefore records the outcome of each
// command that has a call ID, in the transaction that carries its effect.
package calls

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// The records are hashed into buckets. Each tenant has its own buckets, and cannot displace
// the records of the operators or of another tenant. A bucket is a setting. Once it has
// BucketCapacity records, they move to a page: a setting whose key extends the bucket's by the time.
const (
	// A page is deleted after Retention, or after minCallRetention if its bucket has MaxPageCount pages.
	// Until then such a bucket refuses new calls. The last page always stays. Both are in milliseconds.
	Retention        = 24 * 3_600_000
	minCallRetention = 10 * 60_000
	MaxPageCount     = 256

	BucketCapacity      = 64
	operatorBucketCount = 1024
	TenantBucketCount   = 64
	// callRecordBytes is a call ID and a ledgerpb.Refusal.
	callRecordBytes = 8 + 1
	taskCallPrefix  = "calls/task/"
)

// Log holds the recorded calls of one shard.
type Log struct {
	state     *ledger.State
	committer *commit.Committer
}

// NewLog returns the log that is stored in the settings of state.
func NewLog(state *ledger.State, committer *commit.Committer) *Log { return &Log{state, committer} }

// ExecuteOnce calls execute for command, unless an earlier attempt of its call has had a final outcome.
func (l *Log) ExecuteOnce(now int64, command *ledgerpb.Command, execute func() *ledgerpb.Result) *ledgerpb.Result {
	if key := getCallKey(command); key.id != 0 {
		return l.recordCall(now, command, key, nil, execute)
	}
	return execute()
}

// callKey locates the record of a call. Its id is 0 if the command needs none.
type callKey struct {
	id     uint64
	bucket string
}

func getCallKey(command *ledgerpb.Command) callKey {
	if id := command.GetArtifact().GetCallId(); id != 0 {
		return callKey{id: id, bucket: fmt.Sprintf("calls/tenant/%q/%d", command.GetArtifact().Tenant, id%TenantBucketCount)}
	}
	if id := command.Audit.GetCallId(); id != 0 {
		return callKey{id: id, bucket: fmt.Sprintf("calls/operator/%d", id%operatorBucketCount)}
	}
	if call := command.TaskCall; call != nil {
		return callKey{id: call.Id, bucket: fmt.Sprintf("%s%q/%d", taskCallPrefix, call.Tenant, call.Id%TenantBucketCount)}
	}
	return callKey{}
}

// RecordAnswer makes answer the outcome of the call of command, which names the finished task. A
// delayed attempt then spares the task after a requeue. It returns the call's outcome.
func (l *Log) RecordAnswer(now int64, command *ledgerpb.Command, finished *ledgerpb.Task, answer *ledgerpb.Result) *ledgerpb.Result {
	key := getCallKey(command)
	if key.id == 0 || finished.Status == ledgerpb.Status_STATUS_FORWARDED {
		return answer
	}
	return l.recordCall(max(now, l.state.Time()), command, key, finished, func() *ledgerpb.Result { return answer })
}

// getVerdictKey returns the task that command cancels, approves or denies, or nil.
func getVerdictKey(command *ledgerpb.Command) *ledgerpb.TaskKey {
	return cmp.Or(command.GetCancel(), command.GetApprove().GetKey())
}

// recordCall returns the recorded outcome of the call, or else records that of execute. finished may be nil.
func (l *Log) recordCall(now int64, command *ledgerpb.Command, key callKey, finished *ledgerpb.Task, execute func() *ledgerpb.Result) *ledgerpb.Result {
	pages := l.listCallPages(key)
	for _, setting := range append(slices.Clip(pages), l.state.Setting(key.bucket)) {
		for id, refusal := range listCallRecords(setting) {
			if id == key.id {
				return l.answerRepeatedCall(command, finished, refusal)
			}
		}
	}
	if len(pages) >= MaxPageCount && pages[0].Key > formatPagePrefix(key, now-minCallRetention) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard cannot remember more calls of the last %d minutes", minCallRetention/60_000)
	}
	// A Refuse without a refusal only looks for a record.
	_, isRefuse := command.Kind.(*ledgerpb.Command_Refuse)
	isRefusalOnly := command.TaskCall != nil && isRefuse
	if !isRefusalOnly {
		l.committer.CallRecord = l.appendCallRecord(now, key, pages, ledgerpb.Refusal_REFUSAL_NONE)
	}
	result := execute()
	needsRecord := l.committer.CallRecord != nil || isRefusalOnly && (result.Refusal == ledgerpb.Refusal_REFUSAL_NOT_FOUND || command.GetRefuse() != ledgerpb.Refusal_REFUSAL_NONE)
	// The commit of an artifact is attempted until it succeeds, if need be for a new generation.
	isRefusedCommit := command.GetArtifact().GetCommit() != nil && result.Refusal != ledgerpb.Refusal_REFUSAL_NONE
	if needsRecord && isFinalOutcome(result.Refusal) && !isRefusedCommit {
		// The command changed nothing, and must change nothing in a later state either.
		l.committer.CallRecord, l.committer.Audit = l.appendCallRecord(now, key, pages, result.Refusal), nil
		result = l.committer.CommitResult(l.committer.NewTransaction(now), result)
	}
	l.committer.CallRecord = nil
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
func (l *Log) listCallPages(key callKey) (pages []*ledgerpb.Setting) {
	prefix := key.bucket + "/"
	for setting := range l.state.Settings(prefix) {
		if !strings.HasPrefix(setting.Key, prefix) {
			break
		}
		pages = append(pages, setting)
	}
	return pages
}

// appendCallRecord returns the settings that the next transaction must write to record the call.
func (l *Log) appendCallRecord(now int64, key callKey, pages []*ledgerpb.Setting, refusal ledgerpb.Refusal) (settings []*ledgerpb.Setting) {
	records, sequence := l.state.Setting(key.bucket).GetValue(), l.state.Sequence()+1
	if len(records) >= BucketCapacity*callRecordBytes {
		firstKeptKey := formatPagePrefix(key, l.state.ComputeRetention(now).GetExpiryTime()-Retention)
		for index, page := range pages {
			if page.Key < firstKeptKey || len(pages)-index >= MaxPageCount {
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
func (l *Log) ListRefusedCalls(token []byte, maxCount int) (calls []*ledgerpb.TaskCall, nextToken []byte) {
	const maxSettingCount = 2000
	settingCount := 0
	for setting := range l.state.Settings(max(string(token), taskCallPrefix)) {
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

func (l *Log) answerRepeatedCall(command *ledgerpb.Command, finished *ledgerpb.Task, refusal ledgerpb.Refusal) *ledgerpb.Result {
	result := &ledgerpb.Result{Refusal: refusal, Repeated: refusal == ledgerpb.Refusal_REFUSAL_NONE}
	if key := getVerdictKey(command); key != nil && refusal != ledgerpb.Refusal_REFUSAL_NOT_FOUND {
		result.Task = cmp.Or(finished, l.state.FindTask(key.Tenant, key.RequestId))
		if result.Task == nil {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "task %q has expired since an earlier attempt of this call", key.RequestId)
		}
	}
	if !result.Repeated {
		result.Message = "an earlier attempt of this call was refused; make a new call to learn the present reason"
		return result
	}
	if artifact := command.GetArtifact(); artifact.GetCreate() != nil {
		result.Object = l.state.FindArtifact(artifact.Tenant, artifact.Name)
		if result.Object.GetDigest() != artifact.GetCreate().Digest {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "artifact %q was deleted after this call created it", artifact.Name)
		}
	}
	return result
}
