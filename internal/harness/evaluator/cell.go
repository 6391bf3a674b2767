package evaluator

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times, in milliseconds.
const (
	// senseInterval is how often a cell near its limit senses a ramp.
	senseInterval    = 100
	progressInterval = 1_000
)

// cell models an agent.
type cell struct {
	index, platformIndex int
	name                 string
	publicationCount     uint64
	isDegraded           bool
	// jobs are in the order in which they keep power under a local cut.
	jobs []*job
	// draw is the jobs' total since updatedAt.
	draw              timeline.Load
	updatedAt, wakeAt int64
	// deliveryAt is when the last transaction that was sent to the cell arrives.
	deliveryAt int64
}

// job models an instance.
type job struct {
	task            *ledgerpb.Task
	workDone, power int64
	// readyAt is when its state is restored, and progressAt when it may next report progress.
	readyAt, progressAt int64
}

func (j *job) getRemainingWork() int64 { return j.task.Spec.Power*j.task.Spec.Duration - j.workDone }

func (j *job) getInstance() *ledgerpb.Instance {
	return &ledgerpb.Instance{TaskId: j.task.Id, Epoch: j.task.Epoch}
}

func (c *cell) findJob(task *ledgerpb.Task) *job {
	for _, job := range c.jobs {
		if job.task.Id == task.Id && job.task.Epoch == task.Epoch {
			return job
		}
	}
	return nil
}

func (c *cell) accrueWork(now int64) {
	for _, job := range c.jobs {
		job.workDone += job.power * (now - c.updatedAt)
	}
	c.updatedAt = now
}

// scheduleDelivery sends the replacement of old by task to their cells, each of which receives in order.
func (r *run) scheduleDelivery(old, task *ledgerpb.Task) {
	source, target := r.cellsByName[cmp.Or(old.GetCell(), task.Cell)], r.cellsByName[cmp.Or(task.Cell, old.GetCell())]
	deliveryAt := max(r.delays.drawDeliveryTime(r.now), source.deliveryAt, target.deliveryAt)
	source.deliveryAt, target.deliveryAt = deliveryAt, deliveryAt
	r.schedule(deliveryAt, func() { r.deliverTask(old, task) })
}

// deliverTask applies the replacement of old by task to the cells of their instances.
func (r *run) deliverTask(old, task *ledgerpb.Task) {
	isSameInstance := ledger.IsStarted(old) && ledger.IsStarted(task) && old.Epoch == task.Epoch
	if ledger.IsStarted(old) {
		cell := r.cellsByName[old.Cell]
		if found := cell.findJob(old); found != nil {
			cell.accrueWork(r.now)
			if found.task = task; !isSameInstance {
				cell.jobs = slices.DeleteFunc(cell.jobs, func(other *job) bool { return other == found })
			} else if task.Move != nil && task.Move.Attempt != old.Move.GetAttempt() {
				r.transferState(cell, task)
			}
			r.updateCell(cell)
		}
	}
	if ledger.IsStarted(task) && !isSameInstance {
		cell := r.cellsByName[task.Cell]
		cell.accrueWork(r.now)
		cell.jobs = append(cell.jobs, &job{task: task, workDone: task.Checkpoint.GetWorkDone(), readyAt: task.WorkTime})
		r.updateCell(cell)
	}
}

// updateCell reports exits and lost progress, divides the true limit among the jobs, and schedules the next update.
func (r *run) updateCell(cell *cell) {
	cell.accrueWork(r.now)
	cell.jobs = slices.DeleteFunc(cell.jobs, func(job *job) bool {
		if job.getRemainingWork() > 0 {
			return false
		}
		r.sendReport(&ledgerpb.Report{Cell: cell.name, Kind: &ledgerpb.Report_Exit{Exit: &ledgerpb.ExitReport{
			Instance: job.getInstance(), WorkDone: job.workDone, ExitedAt: r.now,
		}}}, ledger.NeedsObject(job.task.Spec))
		return true
	})
	limit := r.getTrueLimit(cell, r.now)
	wakeAt := toLedgerTime(r.model.GetNextChangeTime(cell.index, r.getElapsed(), time.Second))
	slices.SortStableFunc(cell.jobs, func(a, b *job) int { return ledger.CompareSheddingOrder(a.task, b.task) })
	var demand timeline.Load
	cell.draw = timeline.Load{}
	for _, job := range cell.jobs {
		segment, changeAt := findGrant(job, r.now)
		granted := reduceGrant(job.task.Spec, segment, limit.Minus(cell.draw))
		job.power, cell.draw, demand = granted.Power, cell.draw.Plus(granted), demand.Plus(segment)
		if wakeAt = min(wakeAt, changeAt, r.reportProgress(cell, job)); job.power > 0 {
			wakeAt = min(wakeAt, r.now+timeline.DivideUp(job.getRemainingWork(), job.power))
		}
	}
	if len(cell.jobs) == 0 {
		return
	}
	if demand != cell.draw || !demand.FitsIn(r.getTrueLimit(cell, wakeAt-1)) {
		wakeAt = min(wakeAt, r.now+senseInterval)
	}
	if wakeAt < cell.wakeAt || cell.wakeAt <= r.now {
		cell.wakeAt = wakeAt
		r.schedule(wakeAt, func() {
			if cell.wakeAt == wakeAt {
				r.updateCell(cell)
			}
		})
	}
}

// findGrant returns the load that the job's profile grants now, and when that changes.
func findGrant(job *job, now int64) (timeline.Load, int64) {
	if now < job.readyAt {
		return timeline.Load{}, job.readyAt
	}
	for _, segment := range job.task.Reservation {
		if now < segment.Start {
			return timeline.Load{}, segment.Start
		}
		if now < segment.End {
			return timeline.Load{Power: segment.Power, Heat: segment.Heat}, segment.End
		}
	}
	return timeline.Load{}, timeline.Forever
}

// reduceGrant returns the most of granted that fits in free and that the job can use.
func reduceGrant(spec *ledgerpb.Spec, granted, free timeline.Load) timeline.Load {
	if granted.FitsIn(free) {
		return granted
	}
	power := min(granted.Power, free.Power)
	if granted.Heat > free.Heat {
		power = min(power, timeline.MulDiv(granted.Power, free.Heat, granted.Heat))
	}
	if power < spec.MinPower {
		return timeline.Load{}
	}
	return timeline.Load{Power: power, Heat: timeline.MulDiv(granted.Heat, power, granted.Power)}
}

// reportProgress reports a job that is behind the planner's estimate and that
// its profile no longer covers. It returns when to check again.
func (r *run) reportProgress(cell *cell, job *job) int64 {
	task := job.task
	if ledger.SumWork(task.Reservation, r.now, timeline.Forever) >= job.getRemainingWork() || ledger.EstimateWorkDone(task, r.now) == job.workDone {
		return timeline.Forever
	}
	if r.now >= job.progressAt {
		job.progressAt = r.now + progressInterval
		r.sendReport(&ledgerpb.Report{Cell: cell.name, Kind: &ledgerpb.Report_Progress{Progress: &ledgerpb.ProgressReport{
			Instance: job.getInstance(), WorkDone: job.workDone, Time: r.now,
		}}}, false)
	}
	return job.progressAt
}

func (r *run) sendReport(report *ledgerpb.Report, hasData bool) {
	r.schedule(r.delays.drawReportTime(r.now, hasData), func() { r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_Report{Report: report}}) })
}

// transferState queues the whole state of a moving task on its platform's
// backplane, and reports the final checkpoint once it has passed.
func (r *run) transferState(source *cell, task *ledgerpb.Task) {
	doneAt := r.now
	if task.Spec.StateBytes > 0 {
		freeAt := &r.backplaneFreeAt[source.platformIndex]
		*freeAt = max(*freeAt, r.now) + int64(float64(task.Spec.StateBytes)*8000/r.fleet.BackplaneBitsPerSecond)
		doneAt = *freeAt
	}
	r.schedule(doneAt, func() {
		job := source.findJob(task)
		if job == nil {
			return
		}
		source.accrueWork(r.now)
		content := &ledgerpb.Content{Epoch: task.Epoch, Sequence: task.Checkpoint.GetContent().GetSequence() + 1}
		report := &ledgerpb.CheckpointReport{
			Instance: job.getInstance(), MoveAttempt: task.Move.Attempt,
			Checkpoint: &ledgerpb.Checkpoint{Content: content, WorkDone: job.workDone},
		}
		for _, replica := range r.state.Object(task.Id).GetReplicas() {
			content.StateTree, content.StateBytes = []byte("state"), task.Spec.StateBytes
			report.Receipts = append(report.Receipts, &ledgerpb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
		}
		r.sendReport(&ledgerpb.Report{Cell: source.name, Kind: &ledgerpb.Report_Checkpoint{Checkpoint: report}}, ledger.NeedsObject(task.Spec))
	})
}
