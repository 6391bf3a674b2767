// Package history records what clients, jobs and the simulator sent and saw
// during a run, and checks that record against the promises P1 to P5 of
// docs/guarantees.md. It shares no code with the ledger or the planner.
//
// A history is a gzip-compressed file with one JSON [Record] a line. Times are
// nanoseconds from the start of the run; power and heat are milliwatts.
package history

import (
	"cmp"
	"time"
)

// FormatVersion is the version of the file format.
const FormatVersion = 1

// Record is one line. The first has a Header and the last has an End.
type Record struct {
	Header       *Header       `json:"header,omitempty"`
	Call         *Call         `json:"call,omitempty"`
	Commit       *Commit       `json:"commit,omitempty"`
	Witness      *Witness      `json:"witness,omitempty"`
	Limits       *Limits       `json:"limits,omitempty"`
	Meters       []Meter       `json:"meters,omitempty"`
	Transfers    []Transfer    `json:"transfers,omitempty"`
	Publications []Publication `json:"publications,omitempty"`
	JobEvents    []JobEvent    `json:"job_events,omitempty"`
	Fault        *Fault        `json:"fault,omitempty"`
	End          *End          `json:"end,omitempty"`
}

// Header describes the cluster.
type Header struct {
	Version   int       `json:"version"`
	StartTime time.Time `json:"start_time"`
	// Shards lists the servers that replicate each shard.
	Shards [][]string `json:"shards"`
	Safety Load       `json:"safety"`
	// ApprovalThreshold is the power above which a task needs approval; 0 means never.
	ApprovalThreshold      int64   `json:"approval_threshold,omitempty"`
	BackplaneBitsPerSecond float64 `json:"backplane_bits_per_second"`
	// IsShared is true if other clients may have used the cluster. Their tasks count toward P2 only.
	IsShared bool `json:"is_shared,omitempty"`
	// IsLocal is true if a shared cluster ran on the recorder's host.
	IsLocal bool `json:"is_local,omitempty"`
}

// hasSeparateClocks reports whether the recorder, the servers and the simulator may have run on different hosts.
func (h *Header) hasSeparateClocks() bool { return h.IsShared && !h.IsLocal }

// End closes a complete history.
type End struct {
	// Time is the end of the scenario. The final reads follow it.
	Time time.Duration `json:"time"`
	// Errors lists what kept the history from being complete.
	Errors []string `json:"errors,omitempty"`
	// Crashes describes each process that exited without an injected fault.
	Crashes []string `json:"crashes,omitempty"`
	// GoodputBound is the scenario's upper bound, in watt-seconds.
	GoodputBound float64 `json:"goodput_bound"`
	// MemoryBytes is the proportional set size of the processes of each role, at the sample with the highest total.
	MemoryBytes map[string]int64 `json:"memory_bytes,omitempty"`
}

// Load is an amount of power and of heat.
type Load struct {
	Power int64 `json:"power"`
	Heat  int64 `json:"heat"`
}

// Add returns the sum of l and other times sign.
func (l Load) Add(other Load, sign int64) Load {
	return Load{l.Power + sign*other.Power, l.Heat + sign*other.Heat}
}

// SubtractSafety returns what remains of l for jobs, which is zero if l is below the safety share.
func (l Load) SubtractSafety(safety Load) Load {
	return Load{max(0, l.Power-safety.Power), max(0, l.Heat-safety.Heat)}
}

// Exceeds reports whether the power or the heat is above that of limit.
func (l Load) Exceeds(limit Load) bool { return l.Power > limit.Power || l.Heat > limit.Heat }

// TaskKey identifies a task.
type TaskKey struct {
	Tenant    string `json:"tenant"`
	RequestID string `json:"request_id"`
}

// Method names a client call.
type Method string

// The recorded methods.
const (
	MethodSubmit  Method = "submit"
	MethodCancel  Method = "cancel"
	MethodApprove Method = "approve"
	// The Request of these two has only the new deadline, or 0.
	MethodUpdate        Method = "update"
	MethodRequeue       Method = "requeue"
	MethodDeny          Method = "deny"
	MethodGet           Method = "get"
	MethodListDecisions Method = "list_decisions"
	// MethodFinalRead is one task of the listing that follows the end.
	MethodFinalRead Method = "final_read"
)

// The results of a call that the checker interprets. They are names of gRPC status codes.
const (
	CodeOK            = "OK"
	CodeNotFound      = "NotFound"
	CodeAlreadyExists = "AlreadyExists"
	// CodeUnanswered is a call that may or may not have taken effect.
	CodeUnanswered = "Unanswered"
)

// Call is a client call, with all of its retries.
type Call struct {
	TaskKey
	Method Method `json:"method"`
	// Server is set if the call went to that server only.
	Server string `json:"server,omitempty"`
	// Scheduled is the event's time in the scenario, from which latency counts.
	Scheduled time.Duration `json:"scheduled"`
	Invoked   time.Duration `json:"invoked"`
	Returned  time.Duration `json:"returned"`
	Code      string        `json:"code"`
	Message   string        `json:"message,omitempty"`
	Request   *Request      `json:"request,omitempty"`
	Reply     *Status       `json:"reply,omitempty"`
	Decisions []Decision    `json:"decisions,omitempty"`
}

// Request is the part of a submitted spec that the checks and the report need.
type Request struct {
	// Digest is equal for equal specs.
	Digest     uint64        `json:"digest"`
	Power      int64         `json:"power"`
	Duration   time.Duration `json:"duration"`
	Deadline   time.Duration `json:"deadline"`
	Priority   string        `json:"priority"`
	StateBytes int64         `json:"state_bytes,omitempty"`
	// EarliestStart is 0 if the request has none.
	EarliestStart time.Duration `json:"earliest_start,omitempty"`
	// ActualPower and ActualDuration are 0 if the job uses what it declares.
	ActualPower    int64         `json:"actual_power,omitempty"`
	ActualDuration time.Duration `json:"actual_duration,omitempty"`
	Group          string        `json:"group,omitempty"`
	Dependencies   []string      `json:"dependencies,omitempty"`
}

// GetActualDuration returns the run time that the job really needs.
func (r *Request) GetActualDuration() time.Duration { return cmp.Or(r.ActualDuration, r.Duration) }

// Task states and outcomes, by their names in the API.
const (
	StatePending   = "TASK_STATE_PENDING"
	StateRunning   = "TASK_STATE_RUNNING"
	StateSuspended = "TASK_STATE_SUSPENDED"
	StateMoving    = "TASK_STATE_MOVING"
	StateSucceeded = "TASK_STATE_SUCCEEDED"
	StateFailed    = "TASK_STATE_FAILED"
	StateCancelled = "TASK_STATE_CANCELLED"
	StateRejected  = "TASK_STATE_REJECTED"

	OutcomeAccepted            = "OUTCOME_ACCEPTED"
	OutcomeAcceptedWithChanges = "OUTCOME_ACCEPTED_WITH_CHANGES"
	OutcomeDeferred            = "OUTCOME_DEFERRED"
	OutcomeRejected            = "OUTCOME_REJECTED"
	OutcomeNeedsApproval       = "OUTCOME_NEEDS_APPROVAL"
)

// Status is what both a reply and a commit show of a task.
type Status struct {
	Revision uint64   `json:"revision"`
	State    string   `json:"state"`
	Cell     string   `json:"cell,omitempty"`
	Epoch    uint64   `json:"epoch,omitempty"`
	Decision Decision `json:"decision"`
}

// IsStarted reports whether the task has an instance.
func (s *Status) IsStarted() bool {
	return s.State == StateRunning || s.State == StateSuspended || s.State == StateMoving
}

// IsFinished reports whether the state is final.
func (s *Status) IsFinished() bool { return s.State != StatePending && !s.IsStarted() }

// Decision is one version of the answer to a task. An unspecified outcome or reason is empty.
type Decision struct {
	Version     uint64        `json:"version"`
	Outcome     string        `json:"outcome"`
	Reason      string        `json:"reason"`
	DecidedAt   time.Duration `json:"decided_at"`
	WindowStart time.Duration `json:"window_start,omitempty"`
	IsReserved  bool          `json:"is_reserved,omitempty"`
	IsUnlikely  bool          `json:"is_unlikely,omitempty"`
	// Resource is empty if the reason has no quantities.
	Resource  string  `json:"resource,omitempty"`
	Requested float64 `json:"requested,omitempty"`
	Available float64 `json:"available,omitempty"`
}

// IsAccepting reports whether the outcome lets a job start.
func (d Decision) IsAccepting() bool {
	return d.Outcome == OutcomeAccepted || d.Outcome == OutcomeAcceptedWithChanges
}

// Position locates a commit.
type Position struct {
	Shard uint32 `json:"shard"`
	// Sequence is 0 for the state that existed before the run.
	Sequence uint64 `json:"sequence"`
	// Time is ledger time, at which the leader planned the transaction.
	Time time.Duration `json:"time"`
	// Received is when the first watcher got it, by which time it had committed.
	Received time.Duration `json:"received"`
}

// Commit holds the records that one transaction changed.
type Commit struct {
	Position
	Tasks []TaskRecord `json:"tasks,omitempty"`
	Cells []CellRecord `json:"cells,omitempty"`
}

// TaskRecord is one committed revision of a task.
type TaskRecord struct {
	TaskKey
	Status
	Reservation []Segment `json:"reservation,omitempty"`
	Lease       []Segment `json:"lease,omitempty"`
	// MoveReservation is on MoveTarget.
	MoveTarget      string     `json:"move_target,omitempty"`
	MoveReservation []Segment  `json:"move_reservation,omitempty"`
	MoveCount       uint32     `json:"move_count,omitempty"`
	Checkpoint      Checkpoint `json:"checkpoint,omitzero"`
	// Points lists the recovery points, oldest first.
	Points       []Checkpoint  `json:"points,omitempty"`
	FinishedAt   time.Duration `json:"finished_at,omitempty"`
	Failure      string        `json:"failure,omitempty"`
	RequeueCount uint32        `json:"requeue_count,omitempty"`
	// Dependencies has all of them while the task is started, and the one that it was rejected for.
	Dependencies []string `json:"dependencies,omitempty"`
	Grants       Grants   `json:"grants,omitzero"`
	// AwaitsDependencies is set for a stage that is dispatched behind its dependencies. Its Dependencies are empty meanwhile.
	AwaitsDependencies bool `json:"awaits_dependencies,omitempty"`
}

// Segment is a constant reservation over [Start, End).
type Segment struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	Load
}

// Version names a checkpoint. The zero value precedes every checkpoint.
type Version struct {
	Epoch    uint64 `json:"epoch"`
	Sequence uint64 `json:"sequence"`
}

func (v Version) precedes(other Version) bool {
	return v.Epoch < other.Epoch || v.Epoch == other.Epoch && v.Sequence < other.Sequence
}

// Checkpoint is a task's last acknowledged checkpoint.
type Checkpoint struct {
	Version
	// HasState is false for a checkpoint without a state directory, which the ledger itself stores.
	HasState    bool     `json:"has_state,omitempty"`
	Holders     []string `json:"holders,omitempty"`
	OutputCount uint64   `json:"output_count,omitempty"`
	NewOutputs  []Output `json:"new_outputs,omitempty"`
}

// Output is a job's output. Digest is hexadecimal.
type Output struct {
	Name   string `json:"name"`
	Digest string `json:"digest"`
}

// Cell states, by their names in the API.
const (
	CellReady       = "CELL_STATE_READY"
	CellUnreachable = "CELL_STATE_UNREACHABLE"
	CellLost        = "CELL_STATE_LOST"
	CellCordoned    = "CELL_STATE_CORDONED"
)

// CellRecord is one committed version of a cell.
type CellRecord struct {
	Name     string `json:"name"`
	Platform string `json:"platform"`
	State    string `json:"state"`
	// Limits are the present and forecast limits that have reached the ledger.
	Limits Curve `json:"limits"`
	// IsGround is set for a cell without limits or a meter.
	IsGround bool `json:"ground,omitempty"`
}

// Witness lists commits of one shard in the order in which one watcher got them.
type Witness struct {
	Server string `json:"server"`
	Shard  uint32 `json:"shard"`
	// Previous is the sequence of the commit that the watcher got before these; 0 for none.
	Previous  uint64   `json:"previous"`
	Sequences []uint64 `json:"sequences"`
	Digests   []uint64 `json:"digests"`
}

// Limits are the limits that the scenario gives some cells, safety share included.
type Limits struct {
	Cells []string `json:"cells"`
	Curve Curve    `json:"curve"`
}

// Meter is a cell's true limit and its metered load, both with the safety share. It holds until the cell's next one.
type Meter struct {
	Time  time.Duration `json:"time"`
	Cell  string        `json:"cell"`
	Limit Load          `json:"limit"`
	Load  Load          `json:"load"`
}

// Transfer counts the bytes that Source sent over a backplane since its previous Transfer.
type Transfer struct {
	Time      time.Duration `json:"time"`
	Source    string        `json:"source"`
	Target    string        `json:"target"`
	ByteCount int64         `json:"byte_count"`
}

// Publication is one publication of limits, from when it was ready until it was acknowledged.
type Publication struct {
	Sent      time.Duration `json:"sent"`
	Committed time.Duration `json:"committed"`
	CellCount int           `json:"cell_count"`
	// FirstCell identifies the ground link that the publication crossed.
	FirstCell string `json:"first_cell,omitempty"`
}

// Kinds of a JobEvent, by their names in the API.
const (
	JobStarted      = "JOB_EVENT_KIND_STARTED"
	JobCaptured     = "JOB_EVENT_KIND_CHECKPOINT_CAPTURED"
	JobPaused       = "JOB_EVENT_KIND_PAUSED"
	JobResumed      = "JOB_EVENT_KIND_RESUMED"
	JobStopped      = "JOB_EVENT_KIND_STOPPED"
	JobExited       = "JOB_EVENT_KIND_EXITED"
	JobCopyVerified = "JOB_EVENT_KIND_COPY_VERIFIED"
	JobCopyReleased = "JOB_EVENT_KIND_COPY_RELEASED"
)

// JobEvent is what an instance or a holder of its checkpoint did, as its cell saw it.
type JobEvent struct {
	TaskKey
	// Version has the instance's epoch, and the sequence of the checkpoint that the event concerns.
	Version
	Kind        string        `json:"kind"`
	Time        time.Duration `json:"time"`
	Cell        string        `json:"cell"`
	StateDigest string        `json:"state_digest,omitempty"`
	Outputs     []Output      `json:"outputs,omitempty"`
	ExitCode    int32         `json:"exit_code,omitempty"`
	IsForMove   bool          `json:"is_for_move,omitempty"`
}

// ActionDegrade is the Fault.Action of a cell that reports that it is failing.
const ActionDegrade = "degrade"

// ActionGroundGap is the Fault of cells whose platform has no contact with the servers.
const ActionGroundGap = "ground_gap"

// Fault is an injected fault. It is recorded once it has ended.
type Fault struct {
	// Action is the scenario's action, ActionDegrade or ActionGroundGap.
	Action string `json:"action"`
	// Nodes names the affected servers and cells.
	Nodes []string `json:"nodes"`
	Interval
	// IsDown is true if the nodes could not take part in a quorum.
	IsDown bool `json:"is_down,omitempty"`
	// IsRestart is true if their processes ended at Start and were running again at End.
	IsRestart bool `json:"is_restart,omitempty"`
}

// Interval is the time from Start to End.
type Interval struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// Overlaps reports whether the intervals have an instant in common.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }
