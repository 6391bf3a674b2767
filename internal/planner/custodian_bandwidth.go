package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Periodic checkpoints are admitted by their mean rate over the job's duration:
// the whole state once, and its dirty part at each later checkpoint. A chain
// crosses one backplane for each replica, so the rate is charged once to the
// platform of each. A job whose share cannot carry even the first copy gets an
// interval beyond its end, which leaves the link to jobs that save more work per byte.
//
// A new job may take shareFactor/(n + shareDamping) of what is free in the shared pool,
// where n counts the charges already there. A lone job thus gets what it asks
// for, and a full platform converges on near-equal shares without replanning.
// A second pool, divided in proportion to power, guarantees every job a rate.
const (
	sharedPoolPercent     = 80
	guaranteedPoolPercent = 10
	// n equal charges fill shareFactor/(shareFactor + 1) of the pool.
	shareFactor  = 8
	shareDamping = 4 * shareFactor
	// The first copy may cost firstCopyFactor shares, since deltas are worth nothing without it.
	firstCopyFactor = 3
)

// Checkpoint intervals, in milliseconds, for a task that requests none: a
// twentieth of its duration, within these bounds.
const (
	minDefaultCheckpointInterval = 60_000
	maxDefaultCheckpointInterval = 600_000
)

// periodicTraffic sums the charges on one or more backplanes.
type periodicTraffic struct {
	bytesPerSecond int64
	chargeCount    int64
}

func (t *periodicTraffic) add(bytesPerSecond, sign int64) {
	t.bytesPerSecond += sign * bytesPerSecond
	t.chargeCount += sign
}

// computeShare returns the rate that one more charge may take from backplanes of the given total rate.
func (t periodicTraffic) computeShare(backplaneRate, backplaneCount int64) int64 {
	free := backplaneRate/100*sharedPoolPercent - t.bytesPerSecond
	return shareFactor * free / (t.chargeCount + shareDamping*backplaneCount)
}

// bandwidthCharge is what one object adds to the platforms' periodic traffic.
type bandwidthCharge struct {
	bytesPerSecond int64
	platforms      []*backplaneDomain
}

// updateBandwidthCharge recomputes the charge of the task and object with the given id.
func (c *custodian) updateBandwidthCharge(id uint64) {
	c.countCharge(c.bandwidthCharges[id], -1)
	task, object := c.state.Task(id), c.state.Object(id)
	if !ledger.IsStarted(task) || object == nil || computePeriodicRate(task.Spec, task.CheckpointInterval) == 0 {
		delete(c.bandwidthCharges, id)
		return
	}
	charge := bandwidthCharge{bytesPerSecond: computePeriodicRate(task.Spec, task.CheckpointInterval)}
	for _, replica := range object.Replicas {
		if !replica.Retiring {
			charge.platforms = append(charge.platforms, c.findPlatformOf(replica.Cell))
		}
	}
	c.bandwidthCharges[id] = charge
	c.countCharge(charge, 1)
}

func (c *custodian) countCharge(charge bandwidthCharge, sign int64) {
	for _, platform := range charge.platforms {
		platform.traffic.add(charge.bytesPerSecond, sign)
		c.totalTraffic.add(charge.bytesPerSecond, sign)
	}
}

// computeDirtyBytes returns the bytes that a job is expected to rewrite in one checkpoint interval.
func computeDirtyBytes(spec *ledgerpb.Spec) int64 {
	return spec.StateBytes / 1000 * spec.DirtyMillionths / 1000
}

// computePeriodicRate returns the mean bytes per second of a job's periodic
// checkpoints. The first is taken after at least half an interval.
func computePeriodicRate(spec *ledgerpb.Spec, interval int64) int64 {
	if interval == 0 || interval >= 2*spec.Duration {
		return 0
	}
	dirtyBytes := computeDirtyBytes(spec)
	return spec.StateBytes*1000/spec.Duration + max(0, dirtyBytes*1000/interval-dirtyBytes*1000/spec.Duration)
}

// getDesiredInterval returns the checkpoint interval that the task gets from idle backplanes.
func getDesiredInterval(spec *ledgerpb.Spec) int64 {
	return cmp.Or(spec.CheckpointInterval, min(max(spec.Duration/20, minDefaultCheckpointInterval), maxDefaultCheckpointInterval))
}

// hasLongerInterval reports whether the task's decision must list its interval as a change:
// it is longer than the requested one, or it leaves the job without periodic checkpoints.
func hasLongerInterval(task *ledgerpb.Task) bool {
	spec := task.Spec
	return task.CheckpointInterval > getDesiredInterval(spec) && (spec.CheckpointInterval > 0 || task.CheckpointInterval >= 2*spec.Duration)
}

// chooseCheckpointInterval returns the shortest interval, not below the
// requested one, that the backplanes can afford for a job on cell.
func (c *custodian) chooseCheckpointInterval(spec *ledgerpb.Spec, cell *ledger.Cell) int64 {
	interval := getDesiredInterval(spec)
	if spec.StateBytes == 0 {
		return interval
	}
	platform := c.platforms.find(cell.Record.Platform)
	backplaneRate := platform.getBackplaneRate()
	rate := platform.traffic.computeShare(backplaneRate, 1)
	if otherCount := int64(len(c.platforms) - 1); otherCount > 0 {
		others := periodicTraffic{
			bytesPerSecond: c.totalTraffic.bytesPerSecond - platform.traffic.bytesPerSecond,
			chargeCount:    c.totalTraffic.chargeCount - platform.traffic.chargeCount,
		}
		rate = min(rate, others.computeShare(backplaneRate*otherCount, otherCount))
	}
	platformPower := max(spec.Power, cell.Record.Telemetry.GetRatedPower()*int64(len(platform.cells)))
	guaranteedRate := backplaneRate / 100 * guaranteedPoolPercent / ledger.RequiredCopies * spec.Power / platformPower
	if spec.StateBytes*1000/spec.Duration > max(firstCopyFactor*rate, guaranteedRate) {
		return max(interval, 2*spec.Duration)
	}
	// A single checkpoint is best taken half way.
	return max(interval, min(spec.Duration/2, computeDirtyBytes(spec)*1000/max(rate, guaranteedRate, 1)))
}

// estimateTransferTime returns the milliseconds that byteCount takes on the named cell's backplane.
func (c *custodian) estimateTransferTime(cellName string, byteCount int64) int64 {
	if byteCount == 0 {
		return 0
	}
	return byteCount * 1000 / c.findPlatformOf(cellName).getBackplaneRate()
}

// estimateStagingTime returns the milliseconds that cell needs to receive the
// task's inputs and checkpoint before a new instance can start there.
func (c *custodian) estimateStagingTime(task *ledgerpb.Task, cell *ledger.Cell) int64 {
	name := cell.Name
	if ledger.IsStarted(task) && task.Cell == name {
		return 0
	}
	byteCount := sumInputBytes(task.Spec)
	if content := task.Checkpoint.GetContent(); ledger.HasData(content) &&
		!c.state.HasCopy(ledger.FindReplica(c.state.Object(task.Id), name)) {
		byteCount += getContentBytes(content)
	}
	return c.estimateTransferTime(name, byteCount)
}

func sumInputBytes(spec *ledgerpb.Spec) int64 {
	var byteCount int64
	for _, input := range spec.Inputs {
		byteCount += input.SizeBytes
	}
	return byteCount
}

func getContentBytes(content *ledgerpb.Content) int64 {
	return content.GetStateBytes() + content.GetResultBytes()
}
