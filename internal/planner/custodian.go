package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// custodian plans the data plane: liveness, replicas, checkpoints, moves and artifacts.
type custodian struct{ planner *Planner }

func newCustodian(p *Planner) *custodian { return &custodian{planner: p} }

func (c *custodian) observe(change *ledger.Change)             {}
func (c *custodian) becomeLeader(now int64)                    {}
func (c *custodian) tick(now int64)                            {}
func (c *custodian) nextWakeTime() int64                       { return Never }
func (c *custodian) recordHeartbeat(now int64, cell string)    {}
func (c *custodian) completeTransaction(*ledgerpb.Transaction) {}

func (c *custodian) execute(now int64, command *ledgerpb.Command) *ledgerpb.Result {
	return &ledgerpb.Result{}
}

func (c *custodian) acceptResult(transaction *ledgerpb.Transaction, task *ledgerpb.Task, exit *ledgerpb.ExitReport) ledgerpb.Refusal {
	return ledgerpb.Refusal_REFUSAL_NONE
}

func (c *custodian) chooseCheckpointInterval(spec *ledgerpb.Spec, cell *ledger.Cell) int64 {
	return spec.CheckpointInterval
}

func (c *custodian) canStore(task *ledgerpb.Task, cell *ledger.Cell) bool { return true }

func (c *custodian) estimateStagingTime(task *ledgerpb.Task, cell *ledger.Cell) int64 { return 0 }

func (c *custodian) startMove(now int64, task *ledgerpb.Task, target placement, reason umbrav1.ReasonCode) bool {
	return false
}
