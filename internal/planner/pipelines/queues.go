package pipelines

import (
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A pipeline begins when one of its first stages gets free load, which follows priorities, shares and every resource.
// To tell at once that it will not, each queue measures the rate at which it is served. That needs no model of
// the other work, and holds however wrong the declarations are, since it is in the same declared units as the backlog.

// QueueKey identifies the first stages that wait for the same capacity with the same precedence.
type QueueKey struct {
	Tier int
	// Constraints encodes their platforms, requirements and devices.
	Constraints string
	// Tenant is empty unless they wait for its quota.
	Tenant string
}

// queue has admitted pipelines that have not begun. It exists while it has one.
type queue struct {
	key QueueKey
	// backlog sums their work by latest start.
	backlog fluid.Queue
	// begunWork sums the work of those that have begun, and may overflow.
	begunWork int64
	// measuredWork has begun in the measuredTime before measuredAt, while one pipeline waited.
	measuredWork, measuredTime, measuredAt int64
	// missedAt is when a pipeline last reached its latest start.
	missedAt int64
}

// wait is the membership of a pipeline in a queue.
type wait struct {
	queue    *queue
	demand   fluid.Amount
	position fluid.Position
	// begunWork is that of the queue at startedAt.
	startedAt, latestStart, begunWork int64
}

// enqueuePipeline adds pipeline, of which entry is a stage, to its queue.
func (m *Manager) enqueuePipeline(now int64, entry *stage, pipeline *outline, latestStart int64) {
	if pipeline.readyAt > now {
		return
	}
	key := m.fleet.IdentifyQueue(pipeline.findFirstWaiter())
	if m.queues[key] == nil {
		m.queues[key] = &queue{key: key}
	}
	q, demand := m.queues[key], fluid.Amount{Power: 1, Work: pipeline.work}
	entry.wait = &wait{queue: q, demand: demand, position: q.backlog.Add(latestStart, demand), startedAt: now, latestStart: latestStart, begunWork: q.begunWork}
}

// dequeuePipeline ends entry.wait, if there is one.
func (m *Manager) dequeuePipeline(entry *stage) {
	if w := entry.wait; w != nil {
		if w.queue.backlog.Remove(w.position, w.demand); w.queue.backlog.Sum().Power == 0 {
			delete(m.queues, w.queue.key)
		}
		entry.wait = nil
	}
}

// endWait is dequeuePipeline for a review. It measures the queue's rate if the pipeline has used half of its time.
func (m *Manager) endWait(now int64, entry *stage, hasBegun bool) {
	w := entry.wait
	if w == nil {
		return
	}
	q := w.queue
	if hasBegun {
		q.begunWork += w.demand.Work
	} else if now >= w.latestStart {
		q.missedAt = now
	}
	if 2*now > w.startedAt+w.latestStart {
		// Earlier measurements count with a falling weight.
		q.measuredWork, q.measuredTime, q.measuredAt = q.measuredWork/4*3+(q.begunWork-w.begunWork)/4, q.measuredTime/4*3+(now-w.startedAt)/4+1, now
	}
	m.dequeuePipeline(entry)
}

// isExpectedToStart reports whether the pipelines ahead of pipeline begin by latestStart. That is assumed unless one has recently missed its own.
func (m *Manager) isExpectedToStart(now int64, pipeline *outline, latestStart int64) bool {
	q, duration := m.queues[m.fleet.IdentifyQueue(pipeline.findFirstWaiter())], latestStart-now
	if q == nil || q.missedAt == 0 || now > q.measuredAt+rateLifetimeFactor*q.measuredTime || duration > maxExtrapolationFactor*q.measuredTime {
		return true
	}
	return q.backlog.SumThrough(latestStart).Work <= timeline.MulDiv(q.measuredWork/100*ratePercent, max(0, duration), q.measuredTime)
}
