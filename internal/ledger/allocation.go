package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/base/arena"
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

// AllocateTaskBlock returns storage that contains a task's record. It takes it from
// blocks, unless state would keep the record after Compact, and with it all its neighbors.
func AllocateTaskBlock[B any](state *State, blocks *arena.Arena[B]) *B {
	if state.tasks.fitsInCache() {
		return new(B)
	}
	return blocks.New()
}
