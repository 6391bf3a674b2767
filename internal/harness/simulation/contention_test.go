package simulation

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// knownIssueRules has the start of the violation that each open bug causes.
var knownIssueRules = map[string]string{"eviction-omits-save": "save time:", "lower-rank-blocks-critical-task": "rank:"}

func violatesRule(err error, rule string) bool {
	return err != nil && strings.Contains(err.Error(), "s: "+rule)
}

func isKnownIssue(err error) bool {
	for _, rule := range knownIssueRules {
		if violatesRule(err, rule) {
			return true
		}
	}
	return false
}

// contentionFixture is a checker of one cell, on which a standard job has run for 5 s.
type contentionFixture struct {
	*contentionChecker
	job *job
}

func newContentionFixture() contentionFixture {
	shard := newLedgerChecker(&group{cluster: newCluster(world.New(1, nil), Counters{}, 3)}, map[string]uint32{})
	shard.time, shard.cells["p0-c0"] = 1_000, &ledgerpb.Cell{Name: "p0-c0"}
	f := contentionFixture{contentionChecker: newContentionChecker(shard, 1)}
	f.job = &job{task: f.addTask("job", "p0-c0", umbrav1.Priority_PRIORITY_STANDARD, 81_000), jobState: jobState{runTime: 5 * time.Second}}
	f.checkRestart(f.job)
	return f
}

func (f contentionFixture) addTask(requestID, cellName string, priority umbrav1.Priority, deadline int64) *ledgerpb.Task {
	task := &ledgerpb.Task{Id: uint64(len(f.histories) + 1), RequestId: requestID, Cell: cellName, Status: ledgerpb.Status_STATUS_PENDING, Spec: &ledgerpb.Spec{
		Power: 800_000, MinPower: 800_000, Duration: 10_000, Deadline: deadline, Priority: priority, MaxAttempts: 1, CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC,
	}}
	f.observeTask(nil, task)
	f.shard.recordTask(task)
	return task
}

func (f contentionFixture) restartJob(count int) {
	for range count {
		f.checkRestart(f.job)
	}
}

func (f contentionFixture) stopJobFor(priority umbrav1.Priority, deadline int64) {
	f.addTask("beneficiary", "p0-c0", priority, deadline)
	f.checkSaveTime(f.job)
}

func (f contentionFixture) stopJobAfterSignal(poweredTime time.Duration) {
	spec := f.job.task.Spec
	spec.CheckpointMode, spec.StopSignal, spec.StopGracePeriod = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, "SIGTERM", 2_000
	f.job.isSignalled, f.job.poweredGraceTime = true, poweredTime
	f.checkSaveTime(f.job)
}

func (f contentionFixture) rejectCriticalTask(holderPriority umbrav1.Priority, deadline int64) {
	f.job.task.Spec.Priority = holderPriority
	old := f.addTask("critical", "", umbrav1.Priority_PRIORITY_CRITICAL, deadline)
	rejected := proto.CloneOf(old)
	rejected.Status = ledgerpb.Status_STATUS_REJECTED
	f.observeTask(old, rejected)
}

// finishRestoreWith ends a restore in which the job has regained the output with digest. The lost history had committed "second".
func (f contentionFixture) finishRestoreWith(digest string) {
	newCheckpoint := func(digest string) *ledgerpb.Checkpoint {
		return &ledgerpb.Checkpoint{Content: &ledgerpb.Content{ResultTree: []byte("tree:" + digest)}}
	}
	f.shard.stagedOutputs = map[string]*umbrav1.Output{"first": {}, "second": {Name: "first"}}
	f.shard.lostRecords = map[uint64]*ledgerpb.Task{f.job.task.Id: {Checkpoint: newCheckpoint("second")}}
	f.job.task.Checkpoint = newCheckpoint(digest)
	f.shard.checkRestoreEnd(&ledgerpb.Transaction{Settings: []*ledgerpb.Setting{{Key: ledger.ReconcilingKey}}})
}

func TestContentionCheckerFindsPlantedViolations(t *testing.T) {
	const batch, critical = umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_CRITICAL
	for name, test := range map[string]struct {
		act          func(contentionFixture)
		expectedRule string
	}{
		"one restart for each doubling":    {func(f contentionFixture) { f.restartJob(4) }, ""},
		"one restart more":                 {func(f contentionFixture) { f.restartJob(5) }, "restarts:"},
		"stop for an urgent higher rank":   {func(f contentionFixture) { f.stopJobFor(critical, 15_000) }, ""},
		"stop for a rank that can wait":    {func(f contentionFixture) { f.stopJobFor(critical, 60_000) }, "save time:"},
		"stop for a lower rank":            {func(f contentionFixture) { f.stopJobFor(batch, 15_000) }, "save time:"},
		"ignored stop signal":              {func(f contentionFixture) { f.stopJobAfterSignal(2 * time.Second) }, ""},
		"shortened grace period":           {func(f contentionFixture) { f.stopJobAfterSignal(time.Second) }, "save time:"},
		"rejection behind a critical job":  {func(f contentionFixture) { f.rejectCriticalTask(critical, 20_000) }, ""},
		"rejection without slack":          {func(f contentionFixture) { f.rejectCriticalTask(batch, 11_000) }, ""},
		"rejection behind a batch job":     {func(f contentionFixture) { f.rejectCriticalTask(batch, 20_000) }, "rank:"},
		"restore adopts the checkpoint":    {func(f contentionFixture) { f.finishRestoreWith("second") }, ""},
		"restore loses a committed output": {func(f contentionFixture) { f.finishRestoreWith("first") }, "P3:"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newContentionFixture()

			test.act(f)

			if err := f.shard.cluster.Err(); violatesRule(err, test.expectedRule) != (test.expectedRule != "") {
				t.Errorf("violation = %v, expected the rule %q", err, test.expectedRule)
			}
		})
	}
}
