package liveness

import (
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// RegisterAgent connects a cell, and has the tasks that wait collect the results that it has retained.
// Registration.Retained also lists claims, which only a ContactReport tells from results.
func (m *Monitor) RegisterAgent(now int64, registration *ledgerpb.Registration) *ledgerpb.Result {
	result := m.connectCell(now, registration)
	if result.Refusal == ledgerpb.Refusal_REFUSAL_NONE && !registration.AnnouncesContactReport {
		for _, instance := range registration.Retained {
			m.CollectResult(now, registration.Cell, instance)
		}
	}
	return result
}

// connectCell commits a registration. An agent that only reconnects commits nothing.
// One that has restarted gets a new epoch for each instance that it has lost,
// so it needs no durable record of which epochs it has started.
func (m *Monitor) connectCell(now int64, registration *ledgerpb.Registration) *ledgerpb.Result {
	// The agent would ignore every schedule. Making it accept one would delete the data of its own cluster.
	if registration.ScheduleSequence > m.state.Sequence() && !m.state.IsReconciling() {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "the agent of cell %q has seen sequence=%d, and the shard is at %d; "+
			"if the cluster was created again, restart the agent with an empty data directory", registration.Cell, registration.ScheduleSequence, m.state.Sequence())
	}
	if err := m.state.CheckLedgerID(registration.Ledger.GetLedgerId()); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %q is of another cluster: %v; "+
			"if the cluster was created again, restore the first one, or restart the agent with an empty data directory", registration.Cell, err)
	}
	cell := m.state.Cell(registration.Cell)
	var record *ledgerpb.Cell
	if cell != nil {
		record = lifecycle.CopyCell(cell.Record)
	} else {
		record = m.newCellRecord(now, registration)
	}
	// A new process may have another image of the disk than the one that an inventory has listed.
	if m.state.IsReconciling() && (record.Agent == nil || record.Agent.BootId != registration.Agent.GetBootId()) {
		record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE
	}
	if record.Platform != registration.Platform {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_PLATFORM, "cell %q belongs to platform %q, not %q",
			record.Name, record.Platform, registration.Platform)
	}
	if other := m.findCellOfOtherKind(registration); other != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_PLATFORM, "cell %q has ground=%t, but cell %q of platform %q is registered with ground=%t; to change that, drain and retire the platform's cells",
			record.Name, registration.Agent.GetIsGround(), other.Name, record.Platform, ledger.IsGround(other.Record))
	}
	if cell != nil && m.isDuplicateAgent(now, cell, registration.Agent) {
		return m.refuseDuplicate(now, cell, registration.Agent)
	}
	if cell != nil && !m.confirmAgent(now, cell, registration.Agent) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_UNCONFIRMED_AGENT, "boot_id=%d precedes boot_id=%d of cell %q, so its process must register again",
			registration.Agent.GetBootId(), cell.Record.Agent.BootId, cell.Name)
	}
	link := m.getCellLink(record.Name, registration.AwaitsSchedule)
	link.awaitsContactReport, link.registeredAt, link.waitingClaims = registration.AnnouncesContactReport, now, nil
	m.cellLinks[record.Name], m.heartbeats[record.Name] = link, now
	previous, agent := record.Agent, registration.Agent
	if previous != nil && agent != nil { // Only reports change these.
		agent = proto.CloneOf(agent)
		agent.SensorLost, agent.OverheadPower, agent.OverheadHeat = previous.SensorLost, previous.OverheadPower, previous.OverheadHeat
		agent.Spool = previous.Spool
	}
	liveness := ledgerpb.Liveness_LIVENESS_CONNECTED
	if record.Liveness != liveness && (registration.AwaitsSchedule || cell != nil && hasUnresolvedDispatch(cell)) {
		liveness = ledgerpb.Liveness_LIVENESS_UNREACHABLE
	}
	if record.Liveness == liveness && proto.Equal(previous, agent) {
		return &ledgerpb.Result{}
	}
	transaction := m.committer.NewTransaction(now)
	if previous == nil || previous.DiskId != agent.GetDiskId() {
		record.Incarnation++
		record.Quarantine = nil
		if m.state.IsReconciling() {
			transaction.Settings = []*ledgerpb.Setting{{Key: ledger.NewDiskPrefix + record.Name, Value: strconv.AppendBool(nil, previous != nil), Revision: transaction.Sequence}}
		}
	}
	record.Agent = agent
	if !isFencedForDisk(record) {
		record.Liveness = liveness
	}
	transaction.Cells = []*ledgerpb.Cell{record}
	if previous != nil && previous.BootId != record.Agent.GetBootId() {
		m.recordReplacement(record, previous)
		transaction.Tasks = m.restartLostInstances(now, cell, registration)
		if slices.ContainsFunc(transaction.Tasks, func(task *ledgerpb.Task) bool { return task.Cell == cell.Name && isUnresolved(task) }) {
			record.Liveness = min(record.Liveness, ledgerpb.Liveness_LIVENESS_UNREACHABLE)
		}
	}
	return m.committer.CommitResult(transaction, &ledgerpb.Result{})
}

// findCellOfOtherKind returns a cell of the registration's platform that is on the ground although the new one is not, or the reverse.
func (m *Monitor) findCellOfOtherKind(registration *ledgerpb.Registration) *ledger.Cell {
	for _, cell := range m.replicas.ListCellsOn(registration.Platform) {
		if cell.Record.Agent != nil && ledger.IsGround(cell.Record) != registration.Agent.GetIsGround() {
			return cell
		}
	}
	return nil
}

// newCellRecord returns the record of a cell that does not exist. A retired one gets its last publication if
// that is still valid, without the rises that have begun since, because no publication has observed those.
func (m *Monitor) newCellRecord(now int64, registration *ledgerpb.Registration) *ledgerpb.Cell {
	record, _ := m.state.NewCellRecord(registration.Cell, registration.Platform)
	if now >= record.Telemetry.GetValidUntil() {
		record.Telemetry, record.Limits = nil, nil
	}
	for _, step := range record.Limits {
		if step.Start <= now {
			step.Power, step.Heat = min(step.Power, record.Telemetry.PowerLimit), min(step.Heat, record.Telemetry.HeatLimit)
		}
	}
	return record
}

// restartLostInstances returns the next revisions of the cell's started tasks
// that its new agent has not retained. A dispatch waits for its partner, and for the cell's answer: a
// registration may arrive a whole gap late, after its cell has continued the job. A move to the cell is aborted if that agent cannot run its job.
func (m *Monitor) restartLostInstances(now int64, cell *ledger.Cell, registration *ledgerpb.Registration) []*ledgerpb.Task {
	var tasks []*ledgerpb.Task
	for old := range cell.StartedTasks {
		isRetained := slices.ContainsFunc(registration.Retained, func(instance *ledgerpb.Instance) bool {
			return instance.TaskId == old.Id && (instance.Epoch == old.Epoch || ledger.MayCollect(old, cell.Name, instance.Epoch))
		})
		if old.Move.GetTarget() == cell.Name && !canRunJob(registration.Agent, old.Spec, old.Move.DeviceMask) {
			tasks = append(tasks, lifecycle.WithoutMove(old))
		}
		switch {
		case old.Cell != cell.Name:
		case isRetained && isUnresolved(old): // The process that another had replaced is back.
			task := lifecycle.CopyTask(old)
			gaps.EditDispatch(task).AwaitsPartner = false
			tasks = append(tasks, task)
		case isRetained:
		case m.AwaitsPartnerReport(now, old), registration.AwaitsSchedule && ledger.GetDispatch(old) != nil && !ledger.IsCollecting(old):
			tasks = append(tasks, markUnresolved(old))
		default:
			tasks = append(tasks, m.RestartLostInstance(now, old, registration.Agent))
		}
	}
	return tasks
}

// RestartLostInstance returns the next revision of old, whose instance agent does not have. It keeps its reservation, under a new epoch, if agent can run it.
func (m *Monitor) RestartLostInstance(now int64, old *ledgerpb.Task, agent *ledgerpb.Agent) *ledgerpb.Task {
	task := lifecycle.CopyTask(old)
	// Another task may have taken the memory that a job has only leased, or has released at its exit or its eviction.
	hasReleasedMemory := task.Lease != nil || ledger.IsEvicted(task) || ledger.HasJobExited(task) && ledger.HasExclusiveFootprint(task.Spec)
	// A new instance would discard the work of a partner that is lost, and may only have been reset.
	partner := ledger.GetPartner(old)
	if !hasReleasedMemory && !ledger.IsCollecting(old) && (partner == "" || m.HasReported(now, partner)) && canRunJob(agent, task.Spec, task.DeviceMask) {
		lifecycle.FenceInstance(now, task)
	} else {
		lifecycle.ReleaseCell(now, task)
	}
	m.placer.DecideOrReject(now, task, umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED)
	// A late registration may be that of a process whose successor has the result, so the rejection awaits the cell's answer.
	if task.Status == ledgerpb.Status_STATUS_REJECTED {
		task.FencedInstance = lifecycle.DescribeFence(now, old)
	}
	return task
}

func canRunJob(agent *ledgerpb.Agent, spec *ledgerpb.Spec, deviceMask uint64) bool {
	return ledger.MeetsRequirements(agent, spec) && deviceMask>>agent.GetDevices().GetCount() == 0 &&
		(spec.Exec == nil || agent.GetExecUnavailable() == "" && (agent.GetEngine() != nil || !ledger.HasProcessLayout(spec)))
}

// RecordSensorLoss commits whether the cell's agent lacks its sensor.
func (m *Monitor) RecordSensorLoss(now int64, cellName string, isLost bool) *ledgerpb.Result {
	return m.updateAgent(now, cellName, func(agent *ledgerpb.Agent) { agent.SensorLost = isLost })
}

// updateAgent applies update to a copy of the record of the cell's agent, and commits that if it differs.
func (m *Monitor) updateAgent(now int64, cellName string, update func(*ledgerpb.Agent)) *ledgerpb.Result {
	cell := m.state.Cell(cellName)
	if cell == nil || cell.Record.Agent == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q has no registered agent", cellName)
	}
	record := lifecycle.CopyCell(cell.Record)
	record.Agent = proto.CloneOf(record.Agent)
	update(record.Agent)
	if proto.Equal(record.Agent, cell.Record.Agent) {
		return &ledgerpb.Result{}
	}
	return m.committer.CommitCell(now, record)
}

// DrainCell begins the drain of a cell, or returns the cell to service. That also ends a maintenance that has begun to drain it.
func (m *Monitor) DrainCell(now int64, command *ledgerpb.DrainCommand) *ledgerpb.Result {
	cell := m.state.Cell(command.Cell)
	if cell == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q does not exist", command.Cell)
	}
	record := lifecycle.CopyCell(cell.Record)
	if !command.Draining {
		record.Cordoned = false
		if record.DrainsForMaintenance {
			record.MaintenanceWindows = record.MaintenanceWindows[1:]
		}
	}
	record.Draining, record.DrainsForMaintenance = command.Draining, false
	requestSpoolCount(record)
	return m.committer.CommitCell(now, record)
}

// FenceCell marks the cell, if it exists, as lost, so that its jobs and copies are replaced.
func (m *Monitor) FenceCell(now int64, name string) *ledgerpb.Result {
	if cell := m.state.Cell(name); cell != nil && cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_LOST {
		delete(m.heartbeats, name)
		m.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
	}
	return &ledgerpb.Result{}
}

// RetireCell deletes a cell that is out of service and empty. If its hardware still publishes it, only an agent creates it again.
func (m *Monitor) RetireCell(now int64, name string) *ledgerpb.Result {
	cell := m.state.Cell(name)
	switch {
	case cell == nil:
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q does not exist", name)
	case ledger.IsDurable(cell.Record):
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %q is in service; drain it first", name)
	case cell.TaskCount() > 0 || cell.ObjectCount() > 0:
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %q still has %d tasks and %d copies",
			name, cell.TaskCount(), cell.ObjectCount())
	}
	record := lifecycle.CopyCell(cell.Record)
	record.Deleted = true
	transaction := m.committer.NewTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	transaction.Settings = []*ledgerpb.Setting{ledger.NewRetirementMarker(transaction, record)}
	return m.committer.CommitResult(transaction, &ledgerpb.Result{})
}
