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

func violatesRule(err error, rule string) bool {
	return err != nil && strings.Contains(err.Error(), "s: "+rule)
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
	f.job.task.Epoch = 1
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
	f.requestStop(2)
	f.checkSaveTime(f.job)
}

// stopJobBesideUrgentTask stops the job for a task with priority and ample slack. An urgent critical task has a window on cellName.
func (f contentionFixture) stopJobBesideUrgentTask(priority umbrav1.Priority, cellName string) {
	f.addTask("beneficiary", "p0-c0", priority, 60_000)
	f.addTask("urgent", cellName, umbrav1.Priority_PRIORITY_CRITICAL, 15_000).Reservation = []*ledgerpb.Segment{{End: 15_000}}
	f.requestStop(2)
	f.checkSaveTime(f.job)
}

// stopJobBesideUrgentBatchTask stops the job for a critical task with ample slack, beside the window of an urgent batch task.
func (f contentionFixture) stopJobBesideUrgentBatchTask() {
	f.addTask("beneficiary", "p0-c0", umbrav1.Priority_PRIORITY_CRITICAL, 60_000)
	f.addTask("urgent", "p0-c0", umbrav1.Priority_PRIORITY_BATCH, 15_000).Reservation = []*ledgerpb.Segment{{End: 15_000}}
	f.requestStop(2)
	f.checkSaveTime(f.job)
}

// stopJobWithoutSlack stops the job for cause, with a minute of work left and 1 s of slack.
func (f contentionFixture) stopJobWithoutSlack(cause ledgerpb.EvictionCause) {
	f.job.task.Spec.Duration, f.job.task.Eviction = 65_000, &ledgerpb.Eviction{Cause: cause}
	f.stopJobBeforeDeadline(62_000)
}

// stopJobDuringFault stops the job for no task, during a fault of the named cell.
func (f contentionFixture) stopJobDuringFault(cellName string) {
	f.recordCellFault(cellName, time.Second)
	f.checkSaveTime(f.job)
}

// stopJobAfterFault stops the job for no task, delay after the repair of its cell.
func (f contentionFixture) stopJobAfterFault(delay time.Duration) {
	f.recordCellFault("p0-c0", 0)
	f.shard.cluster.Schedule(delay, func() {})
	f.shard.cluster.RunUntil(delay, nil)
	f.checkSaveTime(f.job)
}

func (f contentionFixture) stopJobDuringCut(cellName string) {
	f.recordDisturbance(cellName, time.Second)
	f.checkSaveTime(f.job)
}

func (f contentionFixture) stopJobBeforeDeadline(deadline int64) {
	f.job.task.Spec.Deadline = deadline
	f.checkSaveTime(f.job)
}

// stopJobAfterItsRecovery stops the job for no task, after a profile has ended its eviction for an urgent one.
func (f contentionFixture) stopJobAfterItsRecovery() {
	f.addTask("beneficiary", "p0-c0", umbrav1.Priority_PRIORITY_CRITICAL, 15_000)
	f.job.task.Status = ledgerpb.Status_STATUS_STARTED
	f.commitRevision("job", func(task *ledgerpb.Task) { task.Eviction = &ledgerpb.Eviction{BeneficiaryId: 2} })
	f.commitRevision("job", func(task *ledgerpb.Task) { task.Eviction, task.Reservation = nil, []*ledgerpb.Segment{{End: 60_000}} })
	f.checkSaveTime(f.job)
}

// stopLeaseFor stops the job, which overruns on a lease or borrows one, beside the reservation of a batch task.
func (f contentionFixture) stopLeaseFor(isOverrun bool, deadline int64) {
	f.job.task.Lease, f.job.task.Spec.MayOverrun, f.job.runTime = &ledgerpb.Lease{IsBorrowed: !isOverrun}, isOverrun, 12*time.Second
	f.addTask("beneficiary", "p0-c0", umbrav1.Priority_PRIORITY_BATCH, deadline).Reservation = []*ledgerpb.Segment{{End: deadline}}
	f.requestStop(0)
	f.checkSaveTime(f.job)
}

// commitRevision commits the result of edit on a copy of the record with requestID.
func (f contentionFixture) commitRevision(requestID string, edit func(*ledgerpb.Task)) {
	old := f.shard.findTask(requestID)
	task := proto.CloneOf(old)
	edit(task)
	f.observeTask(old, task)
	f.shard.recordTask(task)
	f.observeTransaction()
}

// startCompetitor adds a task whose job has started before the fixture's.
func (f contentionFixture) startCompetitor(cellName string, deadline int64) *ledgerpb.Task {
	task := f.addTask("competitor", cellName, umbrav1.Priority_PRIORITY_STANDARD, deadline)
	task.Status = ledgerpb.Status_STATUS_STARTED
	history := f.histories[task.Id]
	history.instance, history.firstStartedAt = &job{task: task}, -time.Second
	return task
}

func (f contentionFixture) requestStop(beneficiaryID uint64) {
	f.job.task.Status = ledgerpb.Status_STATUS_STARTED
	f.commitRevision("job", func(task *ledgerpb.Task) {
		task.Phase, task.Eviction = ledgerpb.Phase_PHASE_STOPPING, &ledgerpb.Eviction{BeneficiaryId: beneficiaryID, TakesFootprint: true}
	})
}

// stopJobForFinishedTask lets the beneficiary finish between the transaction that stops the job and the stop on its cell.
func (f contentionFixture) stopJobForFinishedTask(deadline int64) {
	f.requestStop(f.startCompetitor("p0-c0", deadline).Id)
	f.commitRevision("competitor", func(task *ledgerpb.Task) { task.Status = ledgerpb.Status_STATUS_SUCCEEDED })
	f.checkSaveTime(f.job)
}

func (f contentionFixture) stopJobBesideUninterruptibleJob(beneficiaryID uint64) {
	f.startCompetitor("p0-c0", 60_000).Spec.ForbidSuspension = true
	f.requestStop(beneficiaryID)
	f.checkSaveTime(f.job)
}

// restartJobForWindow makes each of count restarts follow an eviction for one reserved window.
func (f contentionFixture) restartJobForWindow(count int) {
	window := f.addTask("window", "p0-c0", umbrav1.Priority_PRIORITY_STANDARD, 60_000)
	window.Phase = ledgerpb.Phase_PHASE_RESERVED
	for range count {
		f.shard.recordTask(f.job.task)
		f.requestStop(window.Id)
		f.restartJob(1)
	}
}

// restartLeaseBeforeWindow exhausts the job's restarts, and adds one after a leased run of 1 s, with remainingTime milliseconds left until the same window.
func (f contentionFixture) restartLeaseBeforeWindow(remainingTime int64) {
	f.restartJobForWindow(5)
	f.shard.cluster.Schedule(time.Second, func() {})
	f.shard.cluster.RunUntil(time.Second, nil)
	window := f.shard.findTask("window")
	window.Reservation = []*ledgerpb.Segment{{Start: f.shard.time + remainingTime}}
	f.job.task.Lease = &ledgerpb.Lease{}
	f.shard.recordTask(f.job.task)
	f.requestStop(window.Id)
	f.restartJob(1)
}

// stopLeaseForShortStart stops the job, a lease, in the transaction that starts a task which has finished by the stop on the cell. The eviction names no task.
func (f contentionFixture) stopLeaseForShortStart(deadline int64) {
	f.job.task.Lease, f.job.task.Status = &ledgerpb.Lease{}, ledgerpb.Status_STATUS_STARTED
	old := f.addTask("starter", "p0-c0", umbrav1.Priority_PRIORITY_BATCH, deadline)
	started := proto.CloneOf(old)
	started.Reservation = []*ledgerpb.Segment{{End: deadline}}
	f.observeTask(old, started)
	f.shard.recordTask(started)
	f.requestStop(0)
	f.commitRevision("starter", func(task *ledgerpb.Task) { task.Status = ledgerpb.Status_STATUS_SUCCEEDED })
	f.checkSaveTime(f.job)
}

// stopLeaseForFinishedMove is stopLeaseForShortStart for a task that begins to move to the job's cell.
func (f contentionFixture) stopLeaseForFinishedMove(deadline int64) {
	f.job.task.Lease, f.job.task.Status = &ledgerpb.Lease{}, ledgerpb.Status_STATUS_STARTED
	old := f.startCompetitor("p0-c1", deadline)
	moving := proto.CloneOf(old)
	moving.Move = &ledgerpb.Move{Target: "p0-c0"}
	f.observeTask(old, moving)
	f.shard.recordTask(moving)
	f.requestStop(0)
	f.commitRevision("competitor", func(task *ledgerpb.Task) { task.Status = ledgerpb.Status_STATUS_SUCCEEDED })
	f.checkSaveTime(f.job)
}

// stopLeaseForMove stops the job, a lease, beside a task that moves to its cell.
func (f contentionFixture) stopLeaseForMove(deadline int64) {
	f.job.task.Lease = &ledgerpb.Lease{}
	f.startCompetitor("p0-c1", deadline).Move = &ledgerpb.Move{Target: "p0-c0"}
	f.requestStop(0)
	f.checkSaveTime(f.job)
}

// stopJobForLaterUninterruptibleJob stops the job for one of another tenant that has started after it.
func (f contentionFixture) stopJobForLaterUninterruptibleJob(priority umbrav1.Priority) {
	task := f.startCompetitor("p0-c0", 60_000)
	task.Tenant, task.Spec.Priority, task.Spec.ForbidSuspension, f.histories[task.Id].firstStartedAt = "other", priority, true, time.Second
	f.requestStop(task.Id)
	f.checkSaveTime(f.job)
}

// stopJobForUninterruptibleStart stops the job for the start of a critical task with ample slack, whose instance begins before that stop reaches the cell.
func (f contentionFixture) stopJobForUninterruptibleStart() {
	task := f.addTask("competitor", "p0-c0", umbrav1.Priority_PRIORITY_CRITICAL, 600_000)
	task.Status, task.Spec.ForbidSuspension = ledgerpb.Status_STATUS_STARTED, true
	f.requestStop(task.Id)
	f.shard.cluster.Schedule(time.Second, func() {})
	f.shard.cluster.RunUntil(time.Second, nil)
	f.checkRestart(&job{task: task})
	f.checkSaveTime(f.job)
}

// stopJobBeforeItsStart is stopJobForFinishedTask, but the cell starts the job only after the transaction that stops it.
func (f contentionFixture) stopJobBeforeItsStart(deadline int64) {
	f.histories[f.job.task.Id].instance = nil
	f.stopJobForFinishedTask(deadline)
}

// restartJobForExtension makes each of count restarts follow an eviction for one job that has started earlier.
func (f contentionFixture) restartJobForExtension(count int) {
	competitor := f.startCompetitor("p0-c0", 60_000)
	for range count {
		f.shard.recordTask(f.job.task)
		f.requestStop(competitor.Id)
		f.restartJob(1)
	}
}

// stopJobForExtendedRestart stops the job for a critical task that is planned for extraTime milliseconds beyond its duration.
func (f contentionFixture) stopJobForExtendedRestart(extraTime int64) {
	task := f.addTask("beneficiary", "p0-c0", umbrav1.Priority_PRIORITY_CRITICAL, 60_000)
	task.ExtraWork = task.Spec.Power * extraTime
	f.requestStop(2)
	f.checkSaveTime(f.job)
}

// stopFormerLease stops the job for an urgent batch window, after an update has ended its lease. That lease was evicted for the task with evictorID.
func (f contentionFixture) stopFormerLease(evictorID uint64) {
	f.job.task.Status = ledgerpb.Status_STATUS_STARTED
	f.commitRevision("job", func(task *ledgerpb.Task) {
		task.Lease, task.Eviction = &ledgerpb.Lease{}, &ledgerpb.Eviction{BeneficiaryId: evictorID}
	})
	f.commitRevision("job", func(task *ledgerpb.Task) { task.Lease = nil })
	f.addTask("beneficiary", "p0-c0", umbrav1.Priority_PRIORITY_BATCH, 15_000).Reservation = []*ledgerpb.Segment{{End: 15_000}}
	f.requestStop(2)
	f.checkSaveTime(f.job)
}

// stopJobForSyntheticPeer stops the job for an urgent synthetic task without data, whose first start was at startedAt.
func (f contentionFixture) stopJobForSyntheticPeer(startedAt int64) {
	f.job.task.StartedAt = 500
	f.addTask("beneficiary", "p0-c0", umbrav1.Priority_PRIORITY_STANDARD, 15_000).StartedAt = startedAt
	f.requestStop(2)
	f.checkSaveTime(f.job)
}

// restartJobForUpdatedWindow exhausts the job's restarts, and adds count for the same window after an update of its task.
func (f contentionFixture) restartJobForUpdatedWindow(count int) {
	f.restartJobForWindow(5)
	f.commitRevision("window", func(task *ledgerpb.Task) { task.Spec.Revision++ })
	for range count {
		f.shard.recordTask(f.job.task)
		f.requestStop(f.shard.findTask("window").Id)
		f.restartJob(1)
	}
}

// restartJobAfterReclaim exhausts the job's restarts, and adds one after a competitor has ended its loan with ownerStatus.
func (f contentionFixture) restartJobAfterReclaim(lease *ledgerpb.Lease, ownerCell string, ownerStatus ledgerpb.Status) {
	f.restartJob(4)
	f.shard.cluster.Schedule(time.Second, func() {})
	f.shard.cluster.RunUntil(time.Second, nil)
	f.commitRevision("job", func(task *ledgerpb.Task) { task.Lease = lease })
	f.startCompetitor(ownerCell, 60_000).NeededPower = 1
	f.commitRevision("competitor", func(task *ledgerpb.Task) { task.NeededPower, task.Status = 0, ownerStatus })
	f.restartJob(1)
}

// rejectRequeuedOverrun rejects a critical task that has done 11 s of work, once its duration is duration.
func (f contentionFixture) rejectRequeuedOverrun(duration int64) {
	task := proto.CloneOf(f.job.task)
	task.Id, task.RequestId, task.Cell, task.WorkDone = 2, "critical", "", task.Spec.Power*11_000
	task.Spec.Priority, task.Spec.MayOverrun = umbrav1.Priority_PRIORITY_CRITICAL, true
	f.observeTask(nil, task)
	f.shard.recordTask(task)
	f.commitRevision("critical", func(task *ledgerpb.Task) { task.Spec.Duration = duration })
	f.commitRevision("critical", func(task *ledgerpb.Task) { task.Status = ledgerpb.Status_STATUS_REJECTED })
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
	const started, succeeded = ledgerpb.Status_STATUS_STARTED, ledgerpb.Status_STATUS_SUCCEEDED
	lease := &ledgerpb.Lease{}
	for name, test := range map[string]struct {
		act          func(contentionFixture)
		expectedRule string
	}{
		"one restart for each doubling":    {func(f contentionFixture) { f.restartJob(4) }, ""},
		"one restart more":                 {func(f contentionFixture) { f.restartJob(5) }, "restarts:"},
		"one more for a window":            {func(f contentionFixture) { f.restartJobForWindow(5) }, ""},
		"two more for a window":            {func(f contentionFixture) { f.restartJobForWindow(6) }, "restarts:"},
		"lease uses half of the rest":      {func(f contentionFixture) { f.restartLeaseBeforeWindow(1_000) }, ""},
		"lease uses less than half":        {func(f contentionFixture) { f.restartLeaseBeforeWindow(1_001) }, "restarts:"},
		"short start was urgent":           {func(f contentionFixture) { f.stopLeaseForShortStart(15_000) }, ""},
		"short start could wait":           {func(f contentionFixture) { f.stopLeaseForShortStart(60_000) }, "save time:"},
		"arriving move is urgent":          {func(f contentionFixture) { f.stopLeaseForMove(15_000) }, ""},
		"arriving move can wait":           {func(f contentionFixture) { f.stopLeaseForMove(60_000) }, "save time:"},
		"later critical job cannot pause":  {func(f contentionFixture) { f.stopJobForLaterUninterruptibleJob(critical) }, ""},
		"later batch job cannot pause":     {func(f contentionFixture) { f.stopJobForLaterUninterruptibleJob(batch) }, "save time:"},
		"such a job only begins":           {contentionFixture.stopJobForUninterruptibleStart, "save time:"},
		"late start, urgent evictor":       {func(f contentionFixture) { f.stopJobBeforeItsStart(15_000) }, ""},
		"late start, evictor can wait":     {func(f contentionFixture) { f.stopJobBeforeItsStart(60_000) }, "save time:"},
		"one more for an extension":        {func(f contentionFixture) { f.restartJobForExtension(5) }, ""},
		"two more for an extension":        {func(f contentionFixture) { f.restartJobForExtension(6) }, "restarts:"},
		"extensions leave no slack":        {func(f contentionFixture) { f.stopJobForExtendedRestart(42_000) }, ""},
		"extensions leave slack":           {func(f contentionFixture) { f.stopJobForExtendedRestart(20_000) }, "save time:"},
		"former lease, same evictor":       {func(f contentionFixture) { f.stopFormerLease(2) }, ""},
		"former lease, another evictor":    {func(f contentionFixture) { f.stopFormerLease(0) }, "save time:"},
		"earlier synthetic peer":           {func(f contentionFixture) { f.stopJobForSyntheticPeer(400) }, ""},
		"later synthetic peer":             {func(f contentionFixture) { f.stopJobForSyntheticPeer(600) }, "save time:"},
		"one more after an update":         {func(f contentionFixture) { f.restartJobForUpdatedWindow(1) }, ""},
		"two more after an update":         {func(f contentionFixture) { f.restartJobForUpdatedWindow(2) }, "restarts:"},
		"finished move was urgent":         {func(f contentionFixture) { f.stopLeaseForFinishedMove(15_000) }, ""},
		"finished move could wait":         {func(f contentionFixture) { f.stopLeaseForFinishedMove(60_000) }, "save time:"},
		"reclaim from a lease":             {func(f contentionFixture) { f.restartJobAfterReclaim(lease, "p0-c0", started) }, ""},
		"reclaim from a reservation":       {func(f contentionFixture) { f.restartJobAfterReclaim(nil, "p0-c0", started) }, "restarts:"},
		"reclaim on another cell":          {func(f contentionFixture) { f.restartJobAfterReclaim(lease, "p0-c1", started) }, "restarts:"},
		"owner that finishes":              {func(f contentionFixture) { f.restartJobAfterReclaim(lease, "p0-c0", succeeded) }, "restarts:"},
		"finished task was urgent":         {func(f contentionFixture) { f.stopJobForFinishedTask(15_000) }, ""},
		"finished task could wait":         {func(f contentionFixture) { f.stopJobForFinishedTask(60_000) }, "save time:"},
		"stop for an uninterruptible job":  {func(f contentionFixture) { f.stopJobBesideUninterruptibleJob(2) }, ""},
		"stop beside such a job":           {func(f contentionFixture) { f.stopJobBesideUninterruptibleJob(0) }, "save time:"},
		"rejection of an overrun":          {func(f contentionFixture) { f.rejectRequeuedOverrun(10_000) }, ""},
		"rejection of a former overrun":    {func(f contentionFixture) { f.rejectRequeuedOverrun(12_000) }, "rank:"},
		"stop for an urgent higher rank":   {func(f contentionFixture) { f.stopJobFor(critical, 15_000) }, ""},
		"stop for a rank that can wait":    {func(f contentionFixture) { f.stopJobFor(critical, 60_000) }, "save time:"},
		"overrun yields to an urgent task": {func(f contentionFixture) { f.stopLeaseFor(true, 15_000) }, ""},
		"overrun yields without urgency":   {func(f contentionFixture) { f.stopLeaseFor(true, 60_000) }, "save time:"},
		"borrower yields to urgency":       {func(f contentionFixture) { f.stopLeaseFor(false, 15_000) }, ""},
		"borrower yields without urgency":  {func(f contentionFixture) { f.stopLeaseFor(false, 60_000) }, "save time:"},
		"evictor with 11 s of slack":       {func(f contentionFixture) { f.stopJobFor(critical, 22_000) }, "save time:"},
		"urgent window behind it":          {func(f contentionFixture) { f.stopJobBesideUrgentTask(critical, "p0-c0") }, ""},
		"urgent window elsewhere":          {func(f contentionFixture) { f.stopJobBesideUrgentTask(critical, "p0-c1") }, "save time:"},
		"lower rank beside urgency":        {func(f contentionFixture) { f.stopJobBesideUrgentTask(batch, "p0-c0") }, "save time:"},
		"urgent lower rank behind it":      {contentionFixture.stopJobBesideUrgentBatchTask, "save time:"},
		"long job expires":                 {func(f contentionFixture) { f.stopJobWithoutSlack(ledgerpb.EvictionCause_EVICTION_CAUSE_EXPIRY) }, "save time:"},
		"long job is preempted":            {func(f contentionFixture) { f.stopJobWithoutSlack(ledgerpb.EvictionCause_EVICTION_CAUSE_PREEMPTION) }, "save time:"},
		"urgency that has passed":          {contentionFixture.stopJobAfterItsRecovery, "save time:"},
		"fault of the job's cell":          {func(f contentionFixture) { f.stopJobDuringFault("p0-c0") }, ""},
		"fault that has just ended":        {func(f contentionFixture) { f.stopJobAfterFault(2 * time.Second) }, ""},
		"fault that has long ended":        {func(f contentionFixture) { f.stopJobAfterFault(4 * time.Second) }, "save time:"},
		"fault of another cell":            {func(f contentionFixture) { f.stopJobDuringFault("p0-c2") }, "save time:"},
		"cut of the job's cell":            {func(f contentionFixture) { f.stopJobDuringCut("p0-c0") }, ""},
		"cut of another cell":              {func(f contentionFixture) { f.stopJobDuringCut("p0-c1") }, "save time:"},
		"own deadline leaves no time":      {func(f contentionFixture) { f.stopJobBeforeDeadline(10_000) }, ""},
		"own deadline leaves time":         {func(f contentionFixture) { f.stopJobBeforeDeadline(11_000) }, "save time:"},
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
