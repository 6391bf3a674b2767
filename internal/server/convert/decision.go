package convert

import (
	"strconv"
	"strings"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

var reasonMessages = map[umbrav1.ReasonCode]string{
	umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET:          "the task fits the budgets of its cell",
	umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_POWER:     "no eligible cell has enough free power",
	umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_HEAT:      "no eligible cell has enough free heat budget",
	umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_STORAGE:   "too few cells have free storage for the task's state",
	umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_MEMORY:    "no eligible cell has enough free memory",
	umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_BANDWIDTH: "the backplane lacks the bandwidth for the task's transfers",
	umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_JOB_SLOTS: "every eligible cell holds its maximum number of tasks",
	umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_DEVICES:   "no eligible cell has enough free devices",
	umbrav1.ReasonCode_REASON_CODE_REQUIREMENTS_UNMET:     "no cell that the task or its group may use has the required labels and devices, and the architecture of its image",
	umbrav1.ReasonCode_REASON_CODE_POWER_BELOW_DEVICES:    "the task's power and lowest power must exceed the draw of its devices",
	umbrav1.ReasonCode_REASON_CODE_EXCEEDS_CELL_CAPACITY:  "the task is too large for any eligible cell",
	umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE:   "the task cannot finish by its deadline",
	umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL:       "no connected cell may run the task",
	umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED:         "the task would exceed the tenant's quota",
	umbrav1.ReasonCode_REASON_CODE_APPROVAL_REQUIRED:      "the task exceeds the approval threshold",
	umbrav1.ReasonCode_REASON_CODE_APPROVAL_DENIED:        "an approver denied the task",
	umbrav1.ReasonCode_REASON_CODE_APPROVAL_EXPIRED:       "nobody approved the task in time for its deadline",
	umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED:          "the cell's limit fell",
	umbrav1.ReasonCode_REASON_CODE_PREEMPTED:              "a task with a stronger claim took the reservation",
	umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED:         "the task's cell is draining or failing",
	umbrav1.ReasonCode_REASON_CODE_CELL_LOST:              "the task's cell was lost, and the job resumes from its last checkpoint",
	umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED:     "the job ended early, and resumes from its last checkpoint",
	umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED:   "the job needs more time than was reserved",
	umbrav1.ReasonCode_REASON_CODE_REBALANCED:             "capacity changed, and the task has a new plan",
	umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED:       "an operator has paused admission",
	umbrav1.ReasonCode_REASON_CODE_LEDGER_RESTORED:        "the ledger was restored, and the job resumes from the last checkpoint that it records",
	umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE:       "the job may still be running, and resumes elsewhere once its cell is declared lost or, without a link plan, waiting would cost its deadline",

	umbrav1.ReasonCode_REASON_CODE_WAITING_FOR_DEPENDENCIES: "a task that it depends on has not finished",
	umbrav1.ReasonCode_REASON_CODE_DEPENDENCY_FAILED:        "a task that it depends on did not succeed",
	umbrav1.ReasonCode_REASON_CODE_AWAITING_PIPELINE:        "the fleet is busy, so it is decided together with the rest of its pipeline",
	umbrav1.ReasonCode_REASON_CODE_PIPELINE_DOES_NOT_FIT:    "its pipeline is not expected to finish by its deadline beside the work that goes first",
	umbrav1.ReasonCode_REASON_CODE_TASK_UPDATED:             "the task's deadline, priority or time limit was changed",
	umbrav1.ReasonCode_REASON_CODE_TASK_REQUEUED:            "the task was requeued, and resumes from its last checkpoint",
}

// ambiguousResources names the resources that share their unit with another.
var ambiguousResources = map[umbrav1.Resource]string{
	umbrav1.Resource_RESOURCE_HEAT: "heat", umbrav1.Resource_RESOURCE_MEMORY: "memory", umbrav1.Resource_RESOURCE_STORAGE: "storage",
}

// decisionBlock allocates the usual messages of a decision at once.
type decisionBlock struct {
	decision umbrav1.Decision
	reason   umbrav1.Reason
	window   umbrav1.Window
	timestampCache
}

// ToAPIDecision converts decision, which may be nil, and writes its reason's message.
func ToAPIDecision(decision *ledgerpb.Decision) *umbrav1.Decision {
	return new(decisionBlock).convertDecision(decision)
}

func (b *decisionBlock) convertDecision(decision *ledgerpb.Decision) *umbrav1.Decision {
	if decision == nil {
		return nil
	}
	b.reason = umbrav1.Reason{
		Code:       decision.Reason,
		Message:    describeReason(decision),
		Resource:   decision.Resource,
		Dependency: decision.Dependency,
		Requested:  convertQuantity(decision.Resource, decision.Requested),
		Available:  convertQuantity(decision.Resource, decision.Available),
	}
	b.decision = umbrav1.Decision{
		Version: decision.Version, Outcome: decision.Outcome, DecidedAt: b.convertTime(decision.DecidedAt), Cell: decision.Cell, Reason: &b.reason,
		Verdict: convertVerdict(decision.Verdict),
	}
	converted := &b.decision
	if decision.WindowStart != 0 || decision.WindowEnd != 0 {
		b.window = umbrav1.Window{Start: b.convertTime(decision.WindowStart), End: b.convertTime(decision.WindowEnd), Reserved: decision.WindowReserved, Unlikely: decision.WindowUnlikely}
		converted.Window = &b.window
	}
	for _, change := range decision.Changes {
		// Each kind is in milliwatts or milliseconds.
		converted.Changes = append(converted.Changes, &umbrav1.Change{
			Kind: change.Kind, Requested: float64(change.Requested) / 1000, Granted: float64(change.Granted) / 1000,
		})
	}
	if decision.SuggestedPower != 0 || decision.SuggestedDeadline != 0 {
		converted.Suggestion = &umbrav1.Suggestion{PowerWatts: toWatts(decision.SuggestedPower), Deadline: ToTimestamp(decision.SuggestedDeadline)}
	}
	return converted
}

func describeReason(decision *ledgerpb.Decision) string {
	cause := reasonMessages[decision.Reason]
	if decision.Outcome == umbrav1.Outcome_OUTCOME_ACCEPTED && decision.Reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET {
		return cause
	}
	if decision.SilentPlatform != "" {
		return "platform " + decision.SilentPlatform + " is unreachable; " + cause
	}
	if decision.Reason == umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE {
		return "cell " + decision.Cell + " is unreachable; " + cause
	}
	if decision.ConfiningGroup != "" {
		return "all tasks of group " + strconv.Quote(decision.ConfiningGroup) + " run in one shard, which has no cell on the task's platforms"
	}
	if decision.Requirements != "" {
		return cause + "; it needs " + decision.Requirements + ", and 'umbra platform list' shows what the cells have"
	}
	if decision.Dependency != "" {
		return cause + ": " + strconv.Quote(decision.Dependency)
	}
	if decision.Reason == umbrav1.ReasonCode_REASON_CODE_WAITING_FOR_DEPENDENCIES {
		return cause
	}
	if decision.Resource != umbrav1.Resource_RESOURCE_UNSPECIFIED {
		cause += " (" + formatQuantity(decision.Resource, decision.Requested) + describeResource(decision) + " requested, " + formatQuantity(decision.Resource, decision.Available) + " available)"
	}
	clauses := []string{cause}
	switch isDeferred := decision.Outcome == umbrav1.Outcome_OUTCOME_DEFERRED; {
	case isDeferred && decision.WindowReserved:
		clauses = append(clauses, "a window is reserved from "+formatTime(decision.WindowStart))
	case isDeferred && decision.WindowUnlikely:
		clauses = append(clauses, "the task is waitlisted, and is unlikely to run before its deadline")
	case isDeferred && decision.Reason == umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED:
		clauses = append(clauses, "the task is waitlisted, and its window is the last one that meets the deadline")
	case isDeferred && decision.Reason == umbrav1.ReasonCode_REASON_CODE_LEDGER_RESTORED:
		// No cell has returned when a restore decides, so there is no basis for an estimate.
		clauses = append(clauses, "the task is waitlisted, and may start long before its window")
	case isDeferred:
		clauses = append(clauses, "the task is waitlisted, and its window is an estimate")
	}
	if decision.SuggestedPower != 0 {
		clauses = append(clauses, "it would fit at "+formatQuantity(umbrav1.Resource_RESOURCE_POWER, decision.SuggestedPower))
	}
	if decision.SuggestedDeadline != 0 {
		// Rounding up keeps the printed deadline sufficient.
		clauses = append(clauses, "it would fit with the deadline "+formatTime(decision.SuggestedDeadline+999))
	}
	return strings.Join(clauses, "; ")
}

// describeResource names the decision's resource if neither its reason nor its unit does.
func describeResource(decision *ledgerpb.Decision) string {
	name := ambiguousResources[decision.Resource]
	if name == "" || strings.Contains(reasonMessages[decision.Reason], name) {
		return ""
	}
	return " of " + name
}

// findUnit returns the API's unit for resource, and the number of ledger units in it.
func findUnit(resource umbrav1.Resource) (symbol string, scale float64) {
	switch resource {
	case umbrav1.Resource_RESOURCE_POWER, umbrav1.Resource_RESOURCE_HEAT:
		return "W", 1e3
	case umbrav1.Resource_RESOURCE_TIME:
		return "s", 1e3
	case umbrav1.Resource_RESOURCE_ENERGY:
		return "Ws", 1e6
	case umbrav1.Resource_RESOURCE_BANDWIDTH:
		return "bytes/s", 1
	case umbrav1.Resource_RESOURCE_DEVICES:
		return "devices", 1e3
	case umbrav1.Resource_RESOURCE_JOB_SLOTS:
		return "tasks", 1
	default:
		return "bytes", 1
	}
}

func convertQuantity(resource umbrav1.Resource, quantity int64) float64 {
	_, scale := findUnit(resource)
	return float64(quantity) / scale
}

func formatQuantity(resource umbrav1.Resource, quantity int64) string {
	symbol, scale := findUnit(resource)
	return strconv.FormatFloat(float64(quantity)/scale, 'f', -1, 64) + " " + symbol
}

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}

func convertVerdict(verdict *ledgerpb.Verdict) *umbrav1.Verdict {
	if verdict == nil {
		return nil
	}
	return &umbrav1.Verdict{Approved: verdict.Approved, Approver: verdict.Approver, DecidedAt: ToTimestamp(verdict.DecidedAt)}
}
