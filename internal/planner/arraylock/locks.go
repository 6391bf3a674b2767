// Package arraylock reserves the request IDs of an array while its tasks are submitted.
//
// Each ID is decided at its own home shard. A submitter therefore locks the array on every
// shard, and only then checks that no ID is in use. A lock expires unless its holder renews it.
package arraylock

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

const (
	// Lifetime is for how many milliseconds after its last renewal a lock holds.
	Lifetime = 15_000
	// MaxCount bounds the locks of one tenant.
	MaxCount  = 16_384
	keyPrefix = "array-lock/"
)

// Locks keeps a shard's locks in its settings.
type Locks struct {
	state     *ledger.State
	committer *commit.Committer
	// lastExpiry spares most submissions a lookup. No lock holds after it.
	lastExpiry int64
}

// NewLocks returns locks that have observed no record.
func NewLocks(state *ledger.State, committer *commit.Committer) *Locks {
	return &Locks{state: state, committer: committer}
}

// formatKey quotes tenant, so that the keys of one tenant have a prefix of their own.
func formatKey(tenant, arrayID string) string { return keyPrefix + strconv.Quote(tenant) + arrayID }

// decodeLock returns the lock in setting, which may be nil, if it holds at now. Ledger time can be set back.
func decodeLock(now int64, setting *ledgerpb.Setting) *ledgerpb.ArrayLock {
	lock := &ledgerpb.ArrayLock{}
	if setting == nil || proto.Unmarshal(setting.Value, lock) != nil || now < lock.RenewedAt || now >= lock.RenewedAt+Lifetime {
		return nil
	}
	return lock
}

// Observe updates the index after change was applied or reverted.
func (l *Locks) Observe(change *ledger.Change) {
	for _, setting := range change.Settings {
		if strings.HasPrefix(setting.New.GetKey(), keyPrefix) {
			l.lastExpiry = max(l.lastExpiry, l.state.Time()+Lifetime)
		}
	}
}

// Execute runs command, and deletes the expired locks of its tenant.
func (l *Locks) Execute(now int64, command *ledgerpb.LockArraysCommand) *ledgerpb.Result {
	prefix, values, otherCount := formatKey(command.Tenant, ""), map[string][]byte{}, 0
	for setting := range l.state.Settings(prefix) {
		arrayID, isOfTenant := strings.CutPrefix(setting.Key, prefix)
		if !isOfTenant {
			break
		}
		_, isNamed := command.Sizes[arrayID]
		switch lock := decodeLock(now, setting); {
		case lock == nil || isNamed && lock.LockId == command.LockId:
			values[setting.Key] = nil
		case isNamed && !command.Release:
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "another array with the ID %q is being submitted", arrayID)
		default:
			otherCount++
		}
	}
	if !command.Release {
		if otherCount+len(command.Sizes) > MaxCount {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "tenant %q is submitting %d arrays, limit %d", command.Tenant, otherCount, MaxCount)
		}
		for arrayID, size := range command.Sizes {
			// A message of numbers always encodes.
			values[prefix+arrayID], _ = proto.Marshal(&ledgerpb.ArrayLock{LockId: command.LockId, TaskCount: size, RenewedAt: now})
		}
	}
	transaction := l.committer.NewTransaction(now)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: key, Value: values[key], Revision: transaction.Sequence})
	}
	return l.committer.CommitResult(transaction, commit.EmptyResult)
}

// CheckSubmission returns the refusal of a new task that would take a request ID of a locked array, or nil.
func (l *Locks) CheckSubmission(now int64, command *ledgerpb.SubmitCommand) *ledgerpb.Result {
	if now >= l.lastExpiry {
		return nil
	}
	separator := strings.LastIndexByte(command.RequestId, '-')
	arrayID, suffix := command.RequestId[:max(0, separator)], command.RequestId[separator+1:]
	index, err := strconv.ParseUint(suffix, 10, 32)
	if err != nil || suffix != strconv.FormatUint(index, 10) {
		return nil
	}
	size, element := decodeLock(now, l.state.Setting(formatKey(command.Tenant, arrayID))).GetTaskCount(), command.Spec.GetArray()
	if uint32(index) >= size || element.GetSize() == size && element.GetIndex() == uint32(index) {
		return nil
	}
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "request_id=%q is in the array %q, which is being submitted", command.RequestId, arrayID)
}
