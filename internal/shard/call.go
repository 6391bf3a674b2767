package shard

import (
	"hash/crc32"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// severalTenantsHash stands for the tenant of a call that has several, which only an operator can make.
var severalTenantsHash = hashindex.HashName("")

// call is a group of commands that are answered together.
type call struct {
	commands []queuedCommand
	lookup   *store.Lookup
	results  []*ledgerpb.Result
	// remaining counts the commands without a result.
	remaining   int
	arrivalTime int64
	// done is nil once it has run.
	done func([]*ledgerpb.Result, error)
	// bucket is a hash of the first command's tenant. Unlike queueKey it is the same in every process, as a replay needs.
	bucket uint32
	// isSparse is set if the call went ahead of the tenants' backlog.
	isSparse bool
	// session is set if the commands are its registrations.
	session *Session
}

// queuedCommand is one command of a call. It repeats in one cache line what queueing
// and prefetching need, which is several pointers deep in the message.
type queuedCommand struct {
	command *ledgerpb.Command
	call    *call
	// next is the next command in the queue with the same queueKey.
	next                    *queuedCommand
	tenantHash, requestHash uint64
	// queueKey is tenantHash, severalTenantsHash, or the hash of a report's cell. The commands of one key run in order.
	queueKey uint64
	// taskID is the task that a report concerns, or 0.
	taskID        uint64
	class         commandClass
	index         int32
	hasRequestKey bool
}

// newCall may run on any goroutine, best on the one that made the commands.
func newCall(commands []*ledgerpb.Command, lookup *store.Lookup, done func([]*ledgerpb.Result, error)) *call {
	c := &call{commands: make([]queuedCommand, len(commands)), lookup: lookup, results: make([]*ledgerpb.Result, len(commands)), done: done}
	for index, command := range commands {
		class, tenant := classifyCommand(command)
		if index == 0 {
			c.bucket = crc32.ChecksumIEEE([]byte(tenant)) % sparseBucketCount
		}
		key := getRequestKey(command)
		c.commands[index] = queuedCommand{
			command: command, call: c, class: class, index: int32(index), taskID: getInstance(command.GetReport()).GetTaskId(),
			tenantHash: hashindex.HashName(tenant), requestHash: ledger.HashRequest(key.Tenant, key.RequestID), hasRequestKey: key != store.RequestKey{},
		}
	}
	// A call is answered as a whole. In rotation among its own tenants, every call would wait for the busiest one's backlog.
	hasOneTenant := !slices.ContainsFunc(c.commands, func(queued queuedCommand) bool { return queued.tenantHash != c.commands[0].tenantHash })
	for index := range c.commands {
		switch queued := &c.commands[index]; {
		case queued.class == classReport:
			queued.queueKey = hashindex.HashName(queued.command.GetReport().GetCell())
		case hasOneTenant:
			queued.queueKey = queued.tenantHash
		default:
			queued.queueKey = severalTenantsHash
		}
	}
	return c
}

// getInstance returns the instance of a frequent kind of report, or nil. report may be nil.
func getInstance(report *ledgerpb.Report) *ledgerpb.Instance {
	switch kind := report.GetKind().(type) {
	case *ledgerpb.Report_Exit:
		return kind.Exit.GetInstance()
	case *ledgerpb.Report_JobEnd:
		return kind.JobEnd.GetInstance()
	case *ledgerpb.Report_Checkpoint:
		return kind.Checkpoint.GetInstance()
	case *ledgerpb.Report_Progress:
		return kind.Progress.GetInstance()
	}
	return nil
}

func (c *call) finish(err error) {
	done := c.done
	c.done, c.remaining = nil, 0
	switch {
	case done == nil:
	case err != nil:
		done(nil, err)
	default:
		done(c.results, nil)
	}
}
