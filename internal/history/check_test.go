package history

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const second = time.Second

// fixture is a valid history that tests damage. Its job starts on p0-c0,
// checkpoints at 10 s, moves to p1-c0 at 20 s and succeeds at 40 s. Another task
// is deferred at 2 s and rejected at 25 s, 5 s before its deadline.
type fixture struct {
	header    Header
	end       End
	cells     []*Commit
	job       []*Commit
	deferred  []*Commit
	calls     []*Call
	events    []JobEvent
	meters    []Meter
	limits    []*Limits
	witnesses []*Witness
	others    []Record
}

var (
	jobKey      = TaskKey{"tenant", "job"}
	deferredKey = TaskKey{"tenant", "deferred"}
	cellNames   = []string{"p0-c0", "p0-c1", "p1-c0", "p1-c1"}
	fullLimit   = Load{2_000_000, 1_900_000}
	lowLimit    = Load{250_000, 1_900_000}
	jobLoad     = Load{100_000, 100_000}
)

// newPosition gives a commit a sequence that agrees with its time.
func newPosition(at time.Duration) Position {
	return Position{Sequence: uint64(at / time.Millisecond), Time: at, Received: at + 2*time.Millisecond}
}

func newCellCommit(position Position, name, state string, limit Load) *Commit {
	return &Commit{Position: position, Cells: []CellRecord{{name, name[:2], state, Curve{{0, limit}}, false}}}
}

func newTaskCommit(at time.Duration, record TaskRecord) *Commit {
	return &Commit{Position: newPosition(at), Tasks: []TaskRecord{record}}
}

func newCall(method Method, at time.Duration, commit *Commit) *Call {
	reply := commit.Tasks[0].Status
	return &Call{TaskKey: commit.Tasks[0].TaskKey, Method: method, Scheduled: at - time.Millisecond, Invoked: at - time.Millisecond,
		Returned: at + time.Millisecond, Code: CodeOK, Reply: &reply}
}

func newFixture() *fixture {
	f := &fixture{
		header: Header{Shards: [][]string{{"server-0", "server-1", "server-2"}}, Safety: Load{200_000, 200_000}, ApprovalThreshold: 900_000},
		end:    End{Time: 60 * second},
		limits: []*Limits{{cellNames, Curve{{0, fullLimit}}}},
	}
	for _, name := range cellNames {
		f.cells = append(f.cells, newCellCommit(Position{}, name, CellReady, fullLimit))
		f.meters = append(f.meters, Meter{0, name, fullLimit, Load{300_000, 300_000}})
	}
	f.addJob()
	waiting := TaskRecord{TaskKey: deferredKey, Status: Status{Revision: 1, State: StatePending,
		Decision: Decision{Version: 1, Outcome: OutcomeDeferred, Reason: "REASON_CODE_INSUFFICIENT_POWER"}}}
	rejected := TaskRecord{TaskKey: deferredKey, Status: Status{Revision: 2, State: StateRejected,
		Decision: Decision{Version: 2, Outcome: OutcomeRejected, Reason: "REASON_CODE_DEADLINE_UNREACHABLE"}}}
	f.deferred = []*Commit{newTaskCommit(2*second, waiting), newTaskCommit(25*second, rejected)}
	f.calls = []*Call{
		newCall(MethodSubmit, second, f.job[0]), newCall(MethodSubmit, 2*second, f.deferred[0]), newCall(MethodGet, 15*second, f.job[1]),
		newCall(MethodFinalRead, 61*second, f.job[3]), newCall(MethodFinalRead, 61*second, f.deferred[1]),
	}
	f.calls[0].Request = &Request{Digest: 1, Power: jobLoad.Power, Duration: 38 * second, Deadline: 45 * second, StateBytes: 1000}
	f.calls[1].Request = &Request{Digest: 2, Power: jobLoad.Power, Duration: 5 * second, Deadline: 30 * second}
	for _, server := range f.header.Shards[0] {
		f.witnesses = append(f.witnesses, &Witness{Server: server, Sequences: []uint64{1000, 2000, 10000}, Digests: []uint64{7, 8, 9}})
	}
	return f
}

func (f *fixture) addJob() {
	holders := []string{"p0-c0", "p0-c1", "p1-c0"}
	record := TaskRecord{TaskKey: jobKey, Reservation: []Segment{{second, 41 * second, jobLoad}}, Status: Status{
		Revision: 1, State: StateRunning, Cell: "p0-c0", Epoch: 1,
		Decision: Decision{Version: 1, Outcome: OutcomeAccepted, Reason: "REASON_CODE_WITHIN_BUDGET"}}}
	f.job = append(f.job, newTaskCommit(second, record))
	f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: Version{1, 0}, Kind: JobStarted, Time: second, Cell: "p0-c0"})
	for sequence := uint64(1); sequence <= 2; sequence++ {
		at, version, outputs := time.Duration(sequence)*10*second, Version{1, sequence}, []Output{{fmt.Sprint("tile-", sequence), "ab"}}
		record.Revision++
		record.Checkpoint = Checkpoint{version, true, holders, sequence, outputs}
		if sequence == 2 {
			record.Cell, record.Epoch = "p1-c0", 2
		}
		f.job = append(f.job, newTaskCommit(at, record))
		f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: version, Kind: JobCaptured, Time: at - second, Cell: "p0-c0",
			StateDigest: fmt.Sprint("state-", sequence), Outputs: outputs})
		for _, holder := range holders {
			f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: version, Kind: JobCopyVerified, Time: at - second, Cell: holder})
		}
	}
	record.Revision, record.State, record.Reservation = 4, StateSucceeded, nil
	f.job = append(f.job, newTaskCommit(40*second, record))
	f.events = append(f.events,
		JobEvent{TaskKey: jobKey, Version: Version{2, 2}, Kind: JobStarted, Time: 21 * second, Cell: "p1-c0", StateDigest: "state-2"},
		JobEvent{TaskKey: jobKey, Version: Version{2, 3}, Kind: JobExited, Time: 40 * second, Cell: "p1-c0"})
}

// requeueDeferredTask makes the rejected task wait again from 28 s on, and returns the call.
func (f *fixture) requeueDeferredTask(deadline time.Duration) *Call {
	record := f.deferred[0].Tasks[0]
	record.Revision, record.Decision.Version = 3, 3
	record.RequeueCount = 1
	f.deferred = append(f.deferred, newTaskCommit(28*second, record))
	call := newCall(MethodRequeue, 28*second, f.deferred[2])
	call.Request = &Request{Deadline: deadline}
	f.calls[4] = newCall(MethodFinalRead, 61*second, f.deferred[2])
	f.calls = append(f.calls, call)
	return call
}

// startUnadoptedInstance has the job's last cell use a granted epoch, after the task has succeeded.
func (f *fixture) startUnadoptedInstance(sequence uint64, stateDigest string) {
	f.getJob(2).Grants = Grants{ResetEpoch: 3}
	f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: Version{3, sequence}, Kind: JobStarted, Time: 45 * second, Cell: "p1-c0", StateDigest: stateDigest})
}

func (f *fixture) getJob(index int) *TaskRecord { return &f.job[index].Tasks[0] }

func (f *fixture) getEvent(kind, cell string, version Version) *JobEvent {
	return &f.events[slices.IndexFunc(f.events, func(event JobEvent) bool {
		return event.Kind == kind && event.Cell == cell && event.Version == version
	})]
}

func (f *fixture) addKill(start, end time.Duration, nodes ...string) {
	f.others = append(f.others, Record{Fault: &Fault{"kill", nodes, Interval{start, end}, true, true}})
}

// cutLimit makes the scenario leave the jobs of p1-c0 50 W from start on. The cell obeys, and the ledger never reacts.
func (f *fixture) cutLimit(start time.Duration) {
	f.limits = append(f.limits, &Limits{[]string{"p1-c0"}, Curve{{0, fullLimit}, {start, lowLimit}}})
	f.meters = append(f.meters, Meter{start, "p1-c0", fullLimit, Load{200_000, 200_000}})
}

// raiseLimit makes the scenario leave the jobs of p0-c0 50 W until start. The job is reserved there from 1 s on.
func (f *fixture) raiseLimit(start time.Duration) {
	f.limits = append(f.limits, &Limits{[]string{"p0-c0"}, Curve{{0, lowLimit}, {start, fullLimit}}})
	f.meters[0].Load = Load{200_000, 200_000}
}

func TestClockSkewBetweenMachinesIsNoViolation(t *testing.T) {
	f := newFixture()
	f.header.IsShared = true
	f.raiseLimit(second + 50*time.Millisecond)
	// The cell saw the job run for its whole duration, and the ledger for 50 ms less.
	f.calls[0].Request.Duration = 39*second + 50*time.Millisecond
	f.getEvent(JobExited, "p1-c0", Version{2, 3}).Time += 50 * time.Millisecond
	result, err := Check(f.writeFile(t), nil)
	if err != nil || len(result.Violations) > 0 {
		t.Errorf("result = %+v, error = %v, expected no violation", result, err)
	}
}

func (f *fixture) writeFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	writer, err := Create(path, f.header)
	if err != nil {
		t.Fatal(err)
	}
	commits := slices.Concat(f.cells, f.job, f.deferred)
	slices.SortStableFunc(commits, func(a, b *Commit) int { return int(a.Sequence) - int(b.Sequence) })
	records := slices.Concat(f.others, []Record{{JobEvents: f.events, Meters: f.meters}},
		convertAll(commits, func(commit *Commit) Record { return Record{Commit: commit} }),
		convertAll(f.calls, func(call *Call) Record { return Record{Call: call} }),
		convertAll(f.limits, func(limits *Limits) Record { return Record{Limits: limits} }),
		convertAll(f.witnesses, func(witness *Witness) Record { return Record{Witness: witness} }))
	for _, record := range records {
		writer.Write(record)
	}
	if err := writer.Close(f.end); err != nil {
		t.Fatal(err)
	}
	return path
}

func checkFixture(t *testing.T, change func(*fixture)) *Result {
	f := newFixture()
	change(f)
	result, err := Check(f.writeFile(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestRequeueWithALaterDeadlineIsNoViolation(t *testing.T) {
	if result := checkFixture(t, func(f *fixture) { f.requeueDeferredTask(90 * second) }); len(result.Violations) > 0 {
		t.Errorf("violations = %v, expected none", result.Violations)
	}
}

func TestCheckAcceptsValidHistories(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"unchanged":                        func(*fixture) {},
		"granted epoch is not adopted":     func(f *fixture) { f.startUnadoptedInstance(2, "state-2") },
		"reservation ends 5 s after a cut": func(f *fixture) { f.cutLimit(f.job[3].Received - GracePeriod) },
		"limit rises within the commit's millisecond": func(f *fixture) {
			f.limits = append(f.limits, &Limits{[]string{"p1-c0"}, Curve{{0, Load{200_000, 200_000}}, {20*second + 999*time.Microsecond, fullLimit}}})
			f.meters[2].Load = Load{200_000, 200_000}
		},
		"cut in a gap of the ground link": func(f *fixture) {
			f.cutLimit(30 * second)
			f.others = append(f.others, Record{Publications: []Publication{{30 * second, f.job[3].Received, 1, "p1-c0"}}})
			f.addGroundGap(29*second, f.job[3].Received-GracePeriod, "p1-c0")
		},
		"cut without a quorum": func(f *fixture) {
			f.cutLimit(30 * second)
			f.addKill(29*second, f.job[3].Received-GracePeriod, "server-0", "server-1")
		},
		"publication from before the history": func(f *fixture) {
			f.others = []Record{{Publications: []Publication{{-7 * second, second, 1, "p1-c0"}}}}
		},
		"read concurrent with a commit is old": func(f *fixture) { f.calls[2] = newCall(MethodGet, 10*second, f.job[0]) },
		"deadline passes without a quorum": func(f *fixture) {
			f.deferred[1].Position = newPosition(38 * second)
			f.addKill(28*second, 34*second, "server-0", "server-1")
		},
		"killed holder did not report its copy": func(f *fixture) {
			f.getEvent(JobCopyVerified, "p0-c1", Version{1, 1}).Kind = JobResumed
			f.addKill(10*second, 11*second, "p0-c1")
		},
		"failing source counts as a holder": func(f *fixture) {
			f.cells = append(f.cells, newCellCommit(newPosition(15*second), "p0-c0", "CELL_STATE_DEGRADED", fullLimit))
		},
	} {
		t.Run(name, func(t *testing.T) {
			if result := checkFixture(t, change); len(result.FindingCounts) > 0 {
				t.Errorf("violations = %v, anomalies = %v, expected none", result.Violations, result.Anomalies)
			}
		})
	}
}

var violatingHistories = []struct {
	expected Rule
	name     string
	change   func(*fixture)
}{
	{RuleIncompleteHistory, "watch broke", func(f *fixture) { f.end.Errors = []string{"cursor expired"} }},
	{RuleIncompleteHistory, "cell without meter", func(f *fixture) { f.meters = f.meters[1:] }},

	{RuleDecisionMissing, "no reason", func(f *fixture) { f.deferred[0].Tasks[0].Decision.Reason = "" }},
	{RuleDecisionMissing, "empty reply", func(f *fixture) { f.calls[0].Reply = nil }},
	{RuleFalseReason, "binding budget suffices", func(f *fixture) {
		decision := &f.deferred[0].Tasks[0].Decision
		decision.Resource, decision.Requested, decision.Available = "RESOURCE_POWER", 1500, 1800
	}},
	{RuleFalseReason, "rejected within budget", func(f *fixture) { f.deferred[1].Tasks[0].Decision.Reason = "REASON_CODE_WITHIN_BUDGET" }},
	{RuleVersionOrder, "revision gap", func(f *fixture) { f.job = slices.Delete(f.job, 1, 2) }},
	{RuleVersionOrder, "version gap", func(f *fixture) { f.deferred[1].Tasks[0].Decision.Version = 3 }},
	{RuleVersionOrder, "two decisions with one version", func(f *fixture) { f.deferred[1].Tasks[0].Decision.Version = 1 }},
	{RuleVersionOrder, "listed out of order", func(f *fixture) { f.calls[2].Decisions = []Decision{{Version: 2}} }},
	{RuleAcknowledgedLost, "never committed", func(f *fixture) { f.deferred = nil }},
	{RuleAcknowledgedLost, "absent from the final read", func(f *fixture) { f.calls = f.calls[:4] }},
	{RuleChangeAfterFinish, "finished task runs again", func(f *fixture) { f.getJob(1).State = StateFailed }},
	{RuleChangeAfterFinish, "reservation not released", func(f *fixture) { f.getJob(3).Reservation = f.getJob(2).Reservation }},
	{RuleUnrequestedChange, "created without a call", func(f *fixture) { f.calls = f.calls[1:] }},
	{RuleUnrequestedChange, "cancelled without a call", func(f *fixture) { f.getJob(3).State = StateCancelled }},
	{RuleUnrequestedChange, "started without approval", func(f *fixture) { f.calls[0].Request.Power = 901_000 }},
	{RuleUnrequestedChange, "started while deferred", func(f *fixture) { f.getJob(0).Decision.Outcome = OutcomeDeferred }},
	{RuleNotLinearizable, "stale read", func(f *fixture) { f.calls[2] = newCall(MethodGet, 15*second, f.job[0]) }},
	{RuleNotLinearizable, "task not found", func(f *fixture) { f.calls[2].Code, f.calls[2].Reply = CodeNotFound, nil }},
	{RuleNotLinearizable, "cancel had no effect", func(f *fixture) { f.calls[2].Method = MethodCancel }},
	{RuleNotLinearizable, "second spec accepted", func(f *fixture) { f.calls[2].Method, f.calls[2].Request = MethodSubmit, &Request{Digest: 9} }},
	{RuleNotLinearizable, "retry refused", func(f *fixture) {
		f.calls[2].Method, f.calls[2].Request, f.calls[2].Code, f.calls[2].Reply = MethodSubmit, f.calls[0].Request, CodeAlreadyExists, nil
	}},

	{RuleOvercommittedState, "job on a ground cell", func(f *fixture) {
		for _, commit := range f.cells {
			commit.Cells[0].IsGround = true
		}
	}},
	{RuleOvercommittedState, "future reservation", func(f *fixture) {
		f.deferred[0].Tasks[0].Cell = "p0-c0"
		f.deferred[0].Tasks[0].Reservation = []Segment{{26 * second, 29 * second, Load{1_700_001, 0}}}
	}},
	{RuleOvercommittedState, "move heat takes the safety share", func(f *fixture) {
		f.getJob(1).MoveTarget, f.getJob(1).MoveReservation = "p1-c0", []Segment{{10 * second, 20 * second, Load{0, 1_700_001}}}
	}},
	{RuleOvercommittedState, "cut and shedding in two transactions", func(f *fixture) {
		f.cells = append(f.cells, newCellCommit(newPosition(20*second-time.Millisecond), "p0-c0", CellReady, lowLimit))
	}},
	{RuleReservedOverLimit, "cut ignored for over 5 s", func(f *fixture) { f.cutLimit(35 * second) }},
	{RuleReservedOverLimit, "cut ignored for just over 5 s on separate machines", func(f *fixture) {
		f.header.IsShared = true
		f.cutLimit(35*second - 10*time.Millisecond)
	}},
	{RuleReservedOverLimit, "before a rise on one machine", func(f *fixture) { f.raiseLimit(second + 50*time.Millisecond) }},
	{RuleReservedOverLimit, "long before a rise on separate machines", func(f *fixture) {
		f.header.IsShared = true
		f.raiseLimit(second + 2*riseTolerance)
	}},
	{RuleReservedOverLimit, "a minority is no excuse", func(f *fixture) { f.cutLimit(30 * second); f.addKill(29*second, 50*second, "server-0") }},
	{RuleReservedOverLimit, "late after the quorum's return", func(f *fixture) {
		f.cutLimit(30 * second)
		f.addKill(29*second, 34*second, "server-0", "server-1")
	}},
	{RuleReservedOverLimit, "late after a gap", func(f *fixture) { f.cutLimit(30 * second); f.addGroundGap(29*second, 34*second, "p1-c0") }},
	{RuleMeteredOverLimit, "heat", func(f *fixture) {
		f.meters = append(f.meters, Meter{9 * second, "p1-c1", fullLimit, Load{0, 1_900_001}})
	}},
	{RuleMeteredOverLimit, "power without a quorum", func(f *fixture) {
		f.meters = append(f.meters, Meter{9 * second, "p1-c1", lowLimit, Load{300_000, 300_000}})
		f.addKill(0, 60*second, "server-0", "server-1")
	}},
	{RuleLatePublication, "slow commit after the history's start", func(f *fixture) {
		f.others = []Record{{Publications: []Publication{{-7 * second, 5*second + time.Millisecond, 1, "p1-c0"}}}}
	}},
	{RuleLatePublication, "slow commit", func(f *fixture) { f.others = []Record{{Publications: []Publication{{second, 7 * second, 1, "p1-c0"}}}} }},

	{RuleEpochOrder, "move keeps the epoch", func(f *fixture) { f.getJob(2).Epoch = 1 }},
	{RuleEpochOrder, "move takes a granted epoch", func(f *fixture) { f.getJob(1).Grants = Grants{2, 3, "p0-c1"} }},
	{RuleUnissuedInstance, "partner starts before its source stops", func(f *fixture) {
		f.getJob(1).Grants = Grants{HandoffEpoch: 2, Partner: "p1-c0"}
		f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: Version{Epoch: 1}, Kind: JobStopped, Time: 30 * second, Cell: "p0-c0"})
	}},
	{RuleUnissuedInstance, "source runs on beside its partner", func(f *fixture) {
		f.getJob(1).Grants = Grants{HandoffEpoch: 2, Partner: "p1-c0"}
		f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: Version{Epoch: 1}, Kind: JobResumed, Time: 30 * second, Cell: "p0-c0"})
	}},
	{RuleWorkDiscarded, "partner repeats a job that has succeeded", func(f *fixture) {
		f.getJob(1).Grants = Grants{HandoffEpoch: 2, Partner: "p1-c0"}
		f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: Version{1, 3}, Kind: JobExited, Time: 12 * second, Cell: "p0-c0"})
	}},
	{RuleDependencyOrder, "stage commits ahead of its dependencies", func(f *fixture) { f.getJob(0).AwaitsDependencies = true }},
	{RuleStaleCommit, "fenced instance checkpoints", func(f *fixture) { f.getJob(3).Checkpoint.Version = Version{1, 3} }},
	{RuleStaleCommit, "fenced instance completes", func(f *fixture) { f.getEvent(JobExited, "p1-c0", Version{2, 3}).Epoch = 1 }},
	{RuleUnissuedInstance, "start on another cell", func(f *fixture) { f.getEvent(JobStarted, "p1-c0", Version{2, 2}).Cell = "p1-c1" }},
	{RuleUnissuedInstance, "two instances with one epoch", func(f *fixture) { f.events = append(f.events, f.events[0]) }},
	{RuleOutputMismatch, "skipped output", func(f *fixture) { f.getJob(2).Checkpoint.OutputCount = 3 }},
	{RuleOutputMismatch, "output without a checkpoint", func(f *fixture) { f.getJob(3).Checkpoint.OutputCount = 3 }},
	{RuleOutputMismatch, "repeated output", func(f *fixture) { f.getJob(2).Checkpoint.NewOutputs = f.getJob(1).Checkpoint.NewOutputs }},
	{RuleUnissuedInstance, "two instances with one granted epoch", func(f *fixture) { f.startUnadoptedInstance(2, "state-2"); f.startUnadoptedInstance(2, "state-2") }},
	{RuleWrongResume, "granted epoch from an older checkpoint", func(f *fixture) { f.startUnadoptedInstance(1, "state-1") }},
	{RuleWrongResume, "granted epoch from an unknown version", func(f *fixture) { f.startUnadoptedInstance(9, "state-9") }},
	{RuleWrongResume, "granted epoch from another state", func(f *fixture) { f.startUnadoptedInstance(2, "state-1") }},
	{RuleWrongResume, "older checkpoint", func(f *fixture) { f.getEvent(JobStarted, "p1-c0", Version{2, 2}).Sequence = 1 }},
	{RuleWrongResume, "other state", func(f *fixture) { f.getEvent(JobStarted, "p1-c0", Version{2, 2}).StateDigest = "state-1" }},
	{RuleUnverifiedCopy, "target holds no copy", func(f *fixture) { f.getJob(2).Cell = "p1-c1" }},
	{RuleUnverifiedCopy, "verified after the commit", func(f *fixture) { f.getEvent(JobCopyVerified, "p1-c0", Version{1, 2}).Time = 22 * second }},
	{RuleInsufficientCopies, "two holders", func(f *fixture) { f.getJob(1).Checkpoint.Holders = []string{"p0-c0", "p1-c0", "p1-c0"} }},
	{RuleInsufficientCopies, "lost holder", func(f *fixture) {
		f.cells = append(f.cells, newCellCommit(newPosition(5*second), "p0-c1", CellLost, fullLimit))
	}},
	{RuleInsufficientCopies, "quarantined holder", func(f *fixture) {
		f.cells = append(f.cells, newCellCommit(newPosition(5*second), "p0-c1", "CELL_STATE_QUARANTINED", fullLimit))
	}},
	{RuleInsufficientCopies, "failing cell outside a move", func(f *fixture) {
		f.cells = append(f.cells, newCellCommit(newPosition(5*second), "p0-c0", "CELL_STATE_DEGRADED", fullLimit))
	}},
	{RuleInsufficientCopies, "one platform", func(f *fixture) { f.cells[2].Cells[0].Platform = "p0" }},
	{RuleCheckpointLost, "checkpoint rolled back", func(f *fixture) { f.getJob(2).Checkpoint = Checkpoint{} }},
	{RuleCheckpointLost, "last copy deleted", func(f *fixture) {
		for _, holder := range f.getJob(1).Checkpoint.Holders {
			f.events = append(f.events, JobEvent{TaskKey: jobKey, Version: Version{1, 1}, Kind: JobCopyReleased, Time: 12 * second, Cell: holder})
		}
	}},
	{RuleCheckpointLost, "given up with intact copies", func(f *fixture) {
		f.getJob(3).State, f.getJob(3).Failure = StateFailed, "every copy of the last checkpoint was destroyed"
		f.addKill(30*second, 60*second, "p0-c0", "p0-c1", "p1-c0")
	}},
	{RuleUnrequestedChange, "started before its earliest start", func(f *fixture) { f.calls[0].Request.EarliestStart = 10 * second }},
	{RuleSuccessWithoutWork, "too quick", func(f *fixture) { f.calls[0].Request.Duration = 40 * second }},

	{RuleDependencyOrder, "started before its dependency", func(f *fixture) { f.getJob(0).Dependencies = []string{deferredKey.RequestID} }},
	{RuleDependencyOrder, "started after its dependency was rejected", func(f *fixture) { f.getJob(3).Dependencies = []string{deferredKey.RequestID} }},
	{RuleDependencyOrder, "rejected for a running dependency", func(f *fixture) { f.deferred[1].Tasks[0].Dependencies = []string{jobKey.RequestID} }},
	{RuleChangeAfterFinish, "requeued without a call", func(f *fixture) { f.requeueDeferredTask(90 * second).Code = "FailedPrecondition" }},
	{RuleSilentSlowdown, "throttled under its first decision", func(f *fixture) { f.getJob(1).Reservation = []Segment{{second, 41 * second, Load{50_000, 50_000}}} }},
	{RuleSilentSlowdown, "suspended under its first decision", func(f *fixture) { f.getJob(1).Reservation = nil }},
	{RuleOverdue, "waiting past the deadline of its requeue", func(f *fixture) { f.requeueDeferredTask(50 * second) }},
	{RuleOverdue, "rejected late", func(f *fixture) { f.deferred[1].Position = newPosition(30*second + time.Millisecond) }},
	{RuleOverdue, "never decided again", func(f *fixture) { f.deferred = f.deferred[:1] }},
	{RuleOverdue, "ledger clock is behind", func(f *fixture) { f.deferred[1].Received = 36 * second }},
	{RuleOverdue, "late after the quorum's return", func(f *fixture) {
		f.deferred[1].Position = newPosition(39*second + time.Millisecond)
		f.addKill(28*second, 34*second, "server-0", "server-1")
	}},
	{RuleLedgerTime, "an hour ahead", func(f *fixture) { f.job[3].Time += time.Hour }},
	{RuleLedgerTime, "decreasing", func(f *fixture) { f.job[1].Time = second }},

	{RuleConflictingReply, "minority accepted a deferred task", func(f *fixture) { f.calls[1].Reply.Decision.Outcome = OutcomeAccepted }},
	{RuleConflictingReply, "listed decision", func(f *fixture) { f.calls[2].Decisions = []Decision{{Version: 1, Outcome: OutcomeRejected}} }},
	{RuleConflictingWatchers, "other content", func(f *fixture) { f.witnesses[2].Digests[1]++ }},
	{RuleConflictingWatchers, "gap", func(f *fixture) {
		f.witnesses[2].Sequences, f.witnesses[2].Digests = []uint64{1000, 10000}, []uint64{7, 9}
	}},
	{RuleConflictingWatchers, "reordered", func(f *fixture) { f.witnesses = f.witnesses[:1]; slices.Reverse(f.witnesses[0].Sequences) }},
	{RuleConflictingShards, "two owners", func(f *fixture) { f.deferred[1].Shard = 1 }},

	{RuleFailedTask, "no cause", func(f *fixture) { f.getJob(3).State = StateFailed }},
	{RuleStuckTask, "running past the deadline", func(f *fixture) { f.job = f.job[:3] }},
	{RuleFailedCall, "unanswered with a quorum", func(f *fixture) { f.calls[2].Code, f.calls[2].Reply = CodeUnanswered, nil }},
	{RuleSpuriousFence, "healthy cell", func(f *fixture) {
		f.cells = append(f.cells, newCellCommit(newPosition(5*second), "p1-c1", CellLost, fullLimit))
	}},
	{RuleSpuriousFence, "after a gap", func(f *fixture) {
		f.cells = append(f.cells, newCellCommit(newPosition(5*second), "p1-c1", CellLost, fullLimit))
		f.addGroundGap(second, 4*second, "p1-c1")
	}},
	{RuleProcessCrash, "panic", func(f *fixture) { f.end.Crashes = []string{"server-0: exit status 2"} }},
}

func TestCheckFindsViolations(t *testing.T) {
	for _, test := range violatingHistories {
		t.Run(string(test.expected)+"/"+test.name, func(t *testing.T) {
			if result := checkFixture(t, test.change); result.FindingCounts[test.expected] == 0 {
				t.Errorf("broken rules = %v, expected %s", slices.Collect(maps.Keys(result.FindingCounts)), test.expected)
			}
		})
	}
}

func (f *fixture) addGroundGap(start, end time.Duration, cell string) {
	f.others = append(f.others, Record{Fault: &Fault{Action: ActionGroundGap, Nodes: []string{cell}, Interval: Interval{start, end}}})
}

func TestComputeOutagesFollowsRestartRule(t *testing.T) {
	for name, test := range map[string]struct {
		faults   map[string][]Fault
		expected []Interval
	}{
		"rolling restart":           {map[string][]Fault{"a": newKill(0, 5), "b": newKill(10, 15), "c": newKill(20, 25)}, nil},
		"restart while one is dead": {map[string][]Fault{"a": newKill(0, 30), "b": newKill(10, 11)}, []Interval{{10 * second, 30 * second}}},
		"pause while one is dead": {map[string][]Fault{"a": newKill(0, 30), "b": {{Interval: Interval{10 * second, 11 * second}, IsDown: true}}},
			[]Interval{{10 * second, 11 * second}}},
	} {
		if actual := computeOutages([]string{"a", "b", "c"}, test.faults); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: outages = %v, expected %v", name, actual, test.expected)
		}
	}
}

func newKill(start, end time.Duration) []Fault {
	return []Fault{{Interval: Interval{start * second, end * second}, IsDown: true, IsRestart: true}}
}

func TestOutageOfFiveServersBeginsOnlyWithoutThreeConfirmedOnes(t *testing.T) {
	for name, test := range map[string]struct {
		faults   map[string][]Fault
		expected []Interval
	}{
		"two are dead":                      {map[string][]Fault{"a": newKill(0, 30), "b": newKill(0, 30)}, nil},
		"rolling restart while one is dead": {map[string][]Fault{"a": newKill(0, 30), "b": newKill(10, 11), "c": newKill(15, 16)}, nil},
		"two restarts while one is dead":    {map[string][]Fault{"a": newKill(0, 30), "b": newKill(10, 11), "c": newKill(10, 11)}, []Interval{{10 * second, 30 * second}}},
	} {
		if actual := computeOutages([]string{"a", "b", "c", "d", "e"}, test.faults); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: outages = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestCheckRefusesTruncatedFile(t *testing.T) {
	path := newFixture().writeFile(t)
	if err := os.Truncate(path, 600); err != nil {
		t.Fatal(err)
	}
	if _, err := Check(path, nil); err == nil || !strings.Contains(err.Error(), "unexpected EOF") {
		t.Errorf("Check error = %v, expected unexpected EOF", err)
	}
}
