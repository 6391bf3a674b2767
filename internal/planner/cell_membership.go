package planner

import (
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// registerAgent connects a cell. An agent that only reconnects commits nothing.
// One that has restarted gets a new epoch for each instance that it has lost,
// so it needs no durable record of which epochs it has started.
func (c *custodian) registerAgent(now int64, registration *ledgerpb.Registration) *ledgerpb.Result {
	cell := c.state.Cell(registration.Cell)
	record := &ledgerpb.Cell{Name: registration.Cell, Platform: registration.Platform}
	if cell != nil {
		record = copyCell(cell.Record)
	}
	if record.Agent == nil && c.state.IsReconciling() {
		record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE
	}
	if record.Platform != registration.Platform {
		return refuse(ledgerpb.Refusal_REFUSAL_WRONG_PLATFORM, "cell %q belongs to platform %q, not %q",
			record.Name, record.Platform, registration.Platform)
	}
	if cell != nil && c.mustYield(now, cell, registration.Agent) {
		return c.refuseDuplicate(now, cell, registration.Agent)
	}
	c.heartbeats[record.Name] = now
	previous, agent := record.Agent, registration.Agent
	if previous.GetSensorLost() {
		agent = withSensorLost(agent, true)
	}
	if record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED && proto.Equal(previous, agent) {
		return &ledgerpb.Result{}
	}
	if previous == nil || previous.DiskId != agent.GetDiskId() {
		record.Incarnation++
		record.Quarantine = nil
	}
	if record.Agent = agent; !isFencedForDisk(record) {
		record.Liveness = ledgerpb.Liveness_LIVENESS_CONNECTED
	}
	transaction := c.planner.newTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	if previous != nil && previous.BootId != record.Agent.GetBootId() {
		c.recordReplacement(record, previous)
		transaction.Tasks = c.restartLostInstances(now, cell, registration.Retained)
	}
	return c.planner.commitResult(transaction, &ledgerpb.Result{})
}

// restartLostInstances returns the next revisions of the cell's started tasks
// that are not in retained. Each keeps its reservation, under a new epoch.
func (c *custodian) restartLostInstances(now int64, cell *ledger.Cell, retained []*ledgerpb.Instance) []*ledgerpb.Task {
	var tasks []*ledgerpb.Task
	for old := range cell.Tasks() {
		isRetained := slices.ContainsFunc(retained, func(instance *ledgerpb.Instance) bool {
			return instance.TaskId == old.Id && instance.Epoch == old.Epoch
		})
		if ledger.IsStarted(old) && old.Cell == cell.Record.Name && !isRetained {
			task := copyTask(old)
			fenceInstance(now, task)
			c.decideOrReject(now, task, umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED)
			tasks = append(tasks, task)
		}
	}
	return tasks
}

func withSensorLost(agent *ledgerpb.Agent, isLost bool) *ledgerpb.Agent {
	changed := &ledgerpb.Agent{}
	proto.Merge(changed, agent)
	changed.SensorLost = isLost
	return changed
}

func (c *custodian) recordSensorLoss(now int64, cellName string, isLost bool) *ledgerpb.Result {
	cell := c.state.Cell(cellName)
	if cell == nil || cell.Record.Agent == nil {
		return refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q has no registered agent", cellName)
	}
	if cell.Record.Agent.SensorLost == isLost {
		return &ledgerpb.Result{}
	}
	record := copyCell(cell.Record)
	record.Agent = withSensorLost(record.Agent, isLost)
	return c.commitCell(now, record)
}

func (c *custodian) drainCell(now int64, command *ledgerpb.DrainCommand) *ledgerpb.Result {
	cell := c.state.Cell(command.Cell)
	if cell == nil {
		return refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q does not exist", command.Cell)
	}
	record := copyCell(cell.Record)
	record.Draining = command.Draining
	return c.commitCell(now, record)
}

func (c *custodian) retireCell(now int64, name string) *ledgerpb.Result {
	cell := c.state.Cell(name)
	switch {
	case cell == nil:
		return refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q does not exist", name)
	case ledger.IsDurable(cell.Record):
		return refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %q is in service; drain it first", name)
	case cell.TaskCount() > 0 || cell.ObjectCount() > 0:
		return refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %q still has %d tasks and %d copies",
			name, cell.TaskCount(), cell.ObjectCount())
	}
	record := copyCell(cell.Record)
	record.Deleted = true
	return c.commitCell(now, record)
}

func (c *custodian) commitCell(now int64, record *ledgerpb.Cell) *ledgerpb.Result {
	transaction := c.planner.newTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	return c.planner.commitResult(transaction, &ledgerpb.Result{})
}
