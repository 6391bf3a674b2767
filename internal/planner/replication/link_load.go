package replication

import (
	"math"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Results, artifacts and inputs load the links in bursts that no declaration announces. So each link has a meter
// of those bytes: an input counts when its task starts, and a result from its job's exit on, with its true size once it is
// acknowledged. Periodic checkpoints do not count, since they take only what the others leave. See journal/data-placement.md.

const (
	// loadWindow is the time constant of a meter, in milliseconds.
	loadWindow = 20_000
	// A transfer is expected to get what the others leave of a link, whose utilization counts from minCountedLoad to maxCountedLoad.
	minCountedLoad = 0.25
	maxCountedLoad = 0.8
	// A large result is remembered for about resultMemoryCount others.
	resultMemoryCount = 64
)

// loadMeter measures the load of one link.
type loadMeter struct {
	// recentBytes decay exponentially from updatedAt on.
	recentBytes float64
	updatedAt   int64
	// pendingBytes sums the expected results of the jobs that have exited, and are not acknowledged yet.
	pendingBytes int64
}

func (l *loadMeter) getRecentBytes(now int64) float64 {
	if l.recentBytes == 0 {
		return 0
	}
	return l.recentBytes * math.Exp(-float64(max(0, now-l.updatedAt))/loadWindow)
}

// linkLoads has the meters of one platform.
type linkLoads struct{ backplane, outgoing, incoming loadMeter }

// pendingResult is the term of one task in the pendingBytes of meters.
type pendingResult struct {
	meters    []*loadMeter
	byteCount int64
}

// GetCrosslinkRate returns the planned bytes per second of the platform's crosslink, or the backplane's rate if that is lower or there is no plan.
func (d *Platform) GetCrosslinkRate(now int64) int64 {
	if bitsPerSecond := ledger.FindLinkRate(d.Cells[0].GetLinkPlan().GetCrosslink(), now); bitsPerSecond > 0 {
		return max(1, min(bitsPerSecond/8, d.GetBackplaneRate()))
	}
	return d.GetBackplaneRate()
}

// route summarizes the links that a transfer crosses, by the worst of them.
type route struct {
	// utilization exceeds 1 while transfers queue. queueTime is the milliseconds that the pending results take.
	utilization               float64
	queueTime, bytesPerSecond int64
}

// visitLinks calls visit for each link from a cell of source to another of target. Either is nil for an unknown other platform.
func visitLinks(now int64, source, target *Platform, visit func(meter *loadMeter, bytesPerSecond int64)) {
	if source != nil {
		visit(&source.loads.backplane, source.GetBackplaneRate())
	}
	if source != nil && source != target {
		visit(&source.loads.outgoing, source.GetCrosslinkRate(now))
	}
	if target != nil && source != target {
		visit(&target.loads.backplane, target.GetBackplaneRate())
		visit(&target.loads.incoming, target.GetCrosslinkRate(now))
	}
}

// findRoute takes the arguments of visitLinks.
func findRoute(now int64, source, target *Platform) route {
	found := route{bytesPerSecond: math.MaxInt64}
	visitLinks(now, source, target, func(meter *loadMeter, bytesPerSecond int64) {
		bytesPerMillisecond := float64(bytesPerSecond) / 1000
		found.utilization = max(found.utilization, (meter.getRecentBytes(now)+float64(meter.pendingBytes))/loadWindow/bytesPerMillisecond)
		found.queueTime = max(found.queueTime, int64(min(float64(meter.pendingBytes)/bytesPerMillisecond, maxTransferTime)))
		found.bytesPerSecond = min(found.bytesPerSecond, bytesPerSecond)
	})
	return found
}

// estimateTime returns the milliseconds that byteCount takes beside the route's other transfers.
func (r route) estimateTime(byteCount int64) int64 {
	slowdown := (1 - minCountedLoad) / (1 - min(max(r.utilization, minCountedLoad), maxCountedLoad))
	return int64(min(math.Ceil(slowdown*float64(byteCount)*1000/float64(r.bytesPerSecond)), maxTransferTime))
}

func (m *Manager) countBytes(meter *loadMeter, byteCount int64) {
	now := m.state.Time()
	meter.recentBytes, meter.updatedAt = meter.getRecentBytes(now)+float64(byteCount), now
}

// listChainMeters returns a meter for each link that a version crosses along the active replicas of object, which may be nil.
func (m *Manager) listChainMeters(object *ledgerpb.Object) (meters []*loadMeter) {
	var previous *Platform
	for _, replica := range object.GetReplicas() {
		if platform := m.FindPlatformOf(replica.Cell); !replica.Retiring && platform != nil {
			if previous != nil {
				visitLinks(m.state.Time(), previous, platform, func(meter *loadMeter, _ int64) { meters = append(meters, meter) })
			}
			previous = platform
		}
	}
	return meters
}

// estimateResultBytes returns the expected size of the task's result. Without a prediction, its declared bound counts only up to the size of recent results.
func (m *Manager) estimateResultBytes(task *ledgerpb.Task) int64 {
	if task.Prediction.GetSimilarJobCount() > 0 {
		return ledger.GetExpectedOutputBytes(task)
	}
	return min(ledger.GetExpectedOutputBytes(task), m.largeResultBytes)
}

// observeTaskLoad counts the transfers that the replacement of old by task implies. Either may be nil.
func (m *Manager) observeTaskLoad(old, task *ledgerpb.Task) {
	if ledger.HasJobExited(old) {
		m.pendingResults[old.Id].count(-1)
		delete(m.pendingResults, old.Id)
	}
	if ledger.HasJobExited(task) {
		m.pendingResults[task.Id] = pendingResult{m.listChainMeters(m.state.Object(task.Id)), m.estimateResultBytes(task)}
		m.pendingResults[task.Id].count(1)
	}
	if old == nil && task.GetRevision() > 1 || !ledger.IsStarted(task) || len(task.Spec.Inputs) == 0 || task.Epoch == old.GetEpoch() {
		return
	}
	for _, fetch := range m.measureInputs(task.Tenant, task.Spec.Inputs, task.Cell).fetches {
		visitLinks(m.state.Time(), fetch.source, m.FindPlatformOf(task.Cell), func(meter *loadMeter, _ int64) { m.countBytes(meter, fetch.byteCount) })
	}
}

func (r pendingResult) count(sign int64) {
	for _, meter := range r.meters {
		meter.pendingBytes += sign * r.byteCount
	}
}

// observeObjectLoad counts the result bytes that object has gained since old. Either may be nil.
func (m *Manager) observeObjectLoad(old, object *ledgerpb.Object) {
	byteCount := object.GetContent().GetResultBytes() - old.GetContent().GetResultBytes()
	if old == nil || byteCount <= 0 {
		return
	}
	if object.Name == "" {
		m.largeResultBytes = max(byteCount, m.largeResultBytes-m.largeResultBytes/resultMemoryCount)
	}
	for _, meter := range m.listChainMeters(object) {
		m.countBytes(meter, byteCount)
	}
}
