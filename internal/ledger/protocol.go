package ledger

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// AgentProtocol is the Agent.ProtocolVersion of this release.
const AgentProtocol = 2

// GetRequiredProtocol returns the lowest Agent.ProtocolVersion that runs spec as it is meant.
// An agent of 0.1.0 would ignore an image, a directory, a task's outputs, an array index, secrets and a stop signal.
func GetRequiredProtocol(spec *ledgerpb.Spec) uint32 {
	isNew := func(input *ledgerpb.Input) bool {
		return input.Task != "" || input.Form != ledgerpb.InputForm_INPUT_FORM_AS_STORED
	}
	if len(spec.Exec.GetSecrets()) > 0 || spec.StopSignal != "" || spec.Array != nil && spec.Exec != nil || slices.ContainsFunc(spec.Inputs, isNew) {
		return AgentProtocol
	}
	return 0
}

// CanHost reports whether the cell's agent understands the task, and its operator admits an instance of it.
func CanHost(cell *ledgerpb.Cell, task *ledgerpb.Task) bool {
	if cell.Cordoned && (!IsStarted(task) || task.Cell != cell.Name) {
		return false
	}
	version := cell.Agent.GetProtocolVersion()
	return version >= AgentProtocol || version >= GetRequiredProtocol(task.Spec)
}

// IsAgentUpgraded reports whether the agent of cell, which may be nil, is later than c299a07. Only such an agent sets Agent.ConfirmsStops.
func IsAgentUpgraded(cell *ledgerpb.Cell) bool { return cell.GetAgent().GetConfirmsStops() }

// CanShareStorage reports whether task, if it has started, may move to the named cell with Move.SharesStorage.
// Both agents must know that field.
func (s *State) CanShareStorage(task *ledgerpb.Task, targetName string) bool {
	isSupported := func(cellName string) bool { return IsAgentUpgraded(s.Cell(cellName).Record) }
	return task.Spec.CoveredUnpackedBytes > 0 && IsStarted(task) && isSupported(task.Cell) && isSupported(targetName)
}
