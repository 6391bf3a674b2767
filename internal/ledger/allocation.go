package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// transactionBlock is a transaction with storage for the one task that most have.
type transactionBlock struct {
	transaction ledgerpb.Transaction
	tasks       [1]*ledgerpb.Task
}

// NewTransaction returns an empty transaction from an arena.
func (s *State) NewTransaction() *ledgerpb.Transaction {
	block := s.transactions.New()
	block.transaction.Tasks = block.tasks[:0]
	return &block.transaction
}

// KeepsTasksDecoded reports whether a task's record outlives Compact. Such a record must not be in an arena, whose whole block it would keep.
func (s *State) KeepsTasksDecoded() bool { return s.tasks.fitsInCache() }
