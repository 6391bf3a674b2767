package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The first byte of a key selects its table. A number is 8 bytes, big-endian;
// see appendName for a name. Only the indexes of requests and terms are written at random
// positions, and their values are empty.
const (
	// The feed is first, so that no file of other tables spans the range that exciseFeed removes.
	tableFeed          = 'W' // last sequence -> Batch
	tableArtifacts     = 'a' // tenant, name -> object id
	tableSpecs         = 'b' // task id -> a large Spec, which the task's other rows and the feed may omit; task id, revision -> the Amendment that held before it; task id, dependencyRowOffset + revision -> likewise, the Pipeline
	tableCells         = 'c' // name -> Cell
	tableDecisions     = 'd' // task id, version -> a superseded Decision
	tableShortTasks    = 'e' // task id -> a Task that finished while it was unflushed
	tableFinishedTasks = 'f' // task id -> any other finished Task
	tableReplacedTasks = 'g' // task id, requeue count -> a finished Task, without its spec, that a requeue replaced
	tableTerms         = 'i' // term, task id -> nothing
	tableTenantTerms   = 'j' // term, a key of tableRequests -> nothing
	tableRequeues      = 'k' // task id -> the time up to which tableExpiry does not apply to a requeued task
	tableLiveTasks     = 'l' // task id -> Task
	tableProgress      = 'm' // -> Progress
	tableObjects       = 'o' // object id -> Object
	tablePolicy        = 'p' // -> Policy
	tableQuotas        = 'q' // tenant -> Quota
	tableRequests      = 'r' // tenant, request ID, task id -> nothing
	tableSettings      = 's' // key -> Setting
	tableAudit         = 't' // time, sequence -> AuditEntry
	tableUsage         = 'u' // tenant -> Usage
	tableExpiry        = 'x' // time, sequence, part -> the keys to delete once ledger.Cutoffs.Output has passed time
	tableTaskExpiry    = 'y' // the same, for ledger.Cutoffs.Task
	tableSpecExpiry    = 'z' // sequence, task id -> the keys of tableSpecs to delete once the feed has lost sequence
)

// The tables of tasks, in the order in which a task moves.
var (
	taskTables     = []byte{tableLiveTasks, tableShortTasks, tableFinishedTasks}
	liveTables     = taskTables[:1]
	finishedTables = taskTables[1:]
)

const (
	numberBytes = 8
	// usualKeyBytes is the capacity of a key's buffer on the stack.
	usualKeyBytes = 128
)

// makeNumberKey returns the key of a table's row, or a prefix of it.
func makeNumberKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+3*numberBytes), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// makeNameKey returns the key of a table's row, or a prefix of it.
func makeNameKey(table byte, names ...string) []byte {
	key := append(make([]byte, 0, usualKeyBytes), table)
	for _, name := range names {
		key = appendName(key, name)
	}
	return key
}

// appendName adds 1 to each byte of name, which cannot overflow in UTF-8, and
// terminates it with 0. The encoding keeps the order of names, and no encoded
// name is a prefix of another.
func appendName(key []byte, name string) []byte {
	for index := range len(name) {
		key = append(key, name[index]+1)
	}
	return append(key, 0)
}

// appendRequestPrefix appends a request key without its task id.
func appendRequestPrefix(key []byte, tenant, requestID string) []byte {
	return appendName(appendName(append(key, tableRequests), tenant), requestID)
}

// appendRequestKey includes the task's id, so that the expiry of a task, which
// each replica does at its own time, cannot delete a later use of its request ID.
func appendRequestKey(key []byte, task *ledgerpb.Task) []byte {
	return binary.BigEndian.AppendUint64(appendRequestPrefix(key, task.Tenant, task.RequestId), task.Id)
}

// parseLastNumber returns the number with which key ends.
func parseLastNumber(key []byte) uint64 {
	return binary.BigEndian.Uint64(key[len(key)-numberBytes:])
}

// makeUpperBound returns the first key after those with the given prefix, which begins with a table.
func makeUpperBound(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	bound := bytes.Clone(prefix)
	bound[len(bound)-1]++
	return bound
}

// findRequestPrefix returns the length of a request key without its task id,
// and false for any other key.
func findRequestPrefix(key []byte) (int, bool) {
	if len(key) == 0 || key[0] != tableRequests {
		return len(key), false
	}
	tenantEnd := bytes.IndexByte(key, 0) + 1
	requestLength := bytes.IndexByte(key[tenantEnd:], 0) + 1
	if requestLength == 0 {
		return len(key), false
	}
	return tenantEnd + requestLength, true
}

// newComparer returns the bytewise order, with Bloom filters that cover a
// request key without its task id.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "umbra.store.v1"
	comparer.Split = func(key []byte) int {
		length, _ := findRequestPrefix(key)
		return length
	}
	comparer.ImmediateSuccessor = func(destination, prefix []byte) []byte {
		if _, isRequest := findRequestPrefix(prefix); isRequest {
			return append(destination, makeUpperBound(prefix)...)
		}
		return append(append(destination, prefix...), 0)
	}
	return &comparer
}
