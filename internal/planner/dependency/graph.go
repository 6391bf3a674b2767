// Package dependency indexes the edges between blocked tasks, the consumers, and the tasks that they wait for, the producers.
//
// A consumer's spec lists its producers once, and no record changes when one of them succeeds, so the
// cost is linear in the edges. A producer that leaves the live state has succeeded, unless the same
// transaction wrote a failure marker for it. The marker is a setting, which lasts until it has no blocked consumer.
// See journal/pipelines.md.
package dependency

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A producer should finish handoffMargin milliseconds, and handoffPercent of its consumer's duration, before the consumer must start.
const (
	handoffMargin  = 2 * lifecycle.RejectionMargin
	handoffPercent = 10
)

// Decider is the part of the planner that decides about the tasks of a Graph.
type Decider interface {
	// ReviewBlockedTask commits the next decision of a consumer that has a failed producer, or no unfinished one.
	ReviewBlockedTask(now int64, task *ledgerpb.Task)
	// ExpediteTask commits another Task.NeededBy for a task that is not blocked.
	ExpediteTask(now int64, task *ledgerpb.Task, neededBy int64)
	// AwaitsNotices reports whether a restore may yet repeat a cancellation or an update of task.
	AwaitsNotices(task *ledgerpb.Task) bool
}

// Graph holds the edges of one shard.
type Graph struct {
	state     *ledger.State
	committer *commit.Committer
	decider   Decider

	producers map[uint64]*producer
	consumers map[uint64]*consumer
	// reviews has the consumers that may be ready or have a failed producer, expedites the tasks whose
	// latest finish may have become earlier, and markers the producers whose marker may be obsolete.
	reviews, expedites, markers btree.Set[uint64]
	// relaxations has the producers whose latest finish may have become later.
	relaxations btree.Set[uint64]
	// relievedIDs is the result of ListRelievedProducers.
	relievedIDs []uint64
	// postponedTask is one of the consumers whose review awaits notices, or nil. The last inventory ends the wait of all of them.
	postponedTask *ledgerpb.Task
}

type consumer struct {
	id uint64
	// producers is nil once the task is no longer blocked. unfinishedCount counts the live ones.
	producers       []*producer
	unfinishedCount int
	// failedCount counts the producers that have a marker. The task tolerates at least toleratedCount of them.
	failedCount, toleratedCount int
}

// mayBeRejected reports whether FindFailedProducer, which reads every edge, could find one.
func (c *consumer) mayBeRejected() bool { return c.failedCount > c.toleratedCount }

func (c *consumer) isRemoved() bool { return c.producers == nil }

type producer struct {
	// consumers includes removedCount removed ones, which are deleted in bulk: many
	// consumers may share a deadline, and a search for each of their edges would stall the shard.
	consumers    []*consumer
	removedCount int
	id           uint64
	isLive       bool
	hasMarker    bool
	// neededBy increases only after an update, so that the end of a consumer costs nothing.
	neededBy int64
}

// compactConsumers deletes the removed consumers, and returns the others.
func (p *producer) compactConsumers() []*consumer {
	p.consumers, p.removedCount = slices.DeleteFunc(p.consumers, (*consumer).isRemoved), 0
	return p.consumers
}

// NewGraph returns a graph that has observed no record.
func NewGraph(state *ledger.State, committer *commit.Committer, decider Decider) *Graph {
	return &Graph{state: state, committer: committer, decider: decider, producers: map[uint64]*producer{}, consumers: map[uint64]*consumer{}}
}

func makeMarkerKey(id uint64) string { return ledger.FailureMarkerPrefix + strconv.FormatUint(id, 10) }

// Observe updates the graph after change was applied or reverted.
func (g *Graph) Observe(change *ledger.Change) {
	g.relievedIDs = g.relievedIDs[:0]
	for _, task := range change.Tasks {
		if len(g.producers) > 0 || ledger.IsBlocked(task.New) {
			g.observeConsumer(task.Old, task.New)
			g.observeProducer(cmp.Or(task.New, task.Old).GetId(), task.New)
		}
	}
	for _, setting := range change.Settings {
		if suffix, isMarker := strings.CutPrefix(cmp.Or(setting.New, setting.Old).GetKey(), ledger.FailureMarkerPrefix); isMarker {
			id, _ := strconv.ParseUint(suffix, 10, 64)
			g.observeMarker(id)
		}
		if setting.Old.GetKey() == ledger.ReconcilingKey ||
			setting.New.GetKey() == ledger.RestoreReportKey && g.postponedTask != nil && !g.decider.AwaitsNotices(g.postponedTask) {
			g.postponedTask = nil
			for id := range g.consumers {
				g.reviews.Insert(id)
			}
		}
	}
}

func (g *Graph) observeConsumer(old, task *ledgerpb.Task) {
	switch wasBlocked, isBlocked := ledger.IsBlocked(old), ledger.IsBlocked(task); {
	case isBlocked:
		if !wasBlocked {
			g.addEdges(task)
		} else if task.Spec.Deadline > old.Spec.Deadline {
			g.queueRelaxations(task)
		}
		g.consumers[task.Id].toleratedCount = getMaxFailedCount(task) - len(task.Spec.Pipeline.Tolerance.GetFailedRequestIds())
		g.reviews.Insert(task.Id)
		g.expedites.Insert(task.Id)
	case wasBlocked:
		g.removeEdges(old)
	}
}

func (g *Graph) addEdges(task *ledgerpb.Task) {
	added := &consumer{id: task.Id, producers: make([]*producer, len(task.Spec.Pipeline.BlockerIds))}
	for index, id := range task.Spec.Pipeline.BlockerIds {
		node := g.producers[id]
		if node == nil {
			node = &producer{id: id, isLive: g.state.HasTask(id), hasMarker: g.HasMarker(id), neededBy: timeline.Forever}
			g.producers[id] = node
		}
		added.producers[index], node.consumers = node, append(node.consumers, added)
		if node.isLive {
			added.unfinishedCount++
		}
		if node.hasMarker {
			added.failedCount++
		}
	}
	g.consumers[task.Id] = added
}

func (g *Graph) removeEdges(task *ledgerpb.Task) {
	removed := g.consumers[task.Id]
	producers := removed.producers
	removed.producers = nil
	for _, node := range producers {
		if node.removedCount++; 2*node.removedCount < len(node.consumers) {
			continue
		}
		if g.relievedIDs = append(g.relievedIDs, node.id); len(node.compactConsumers()) > 0 {
			continue
		}
		delete(g.producers, node.id)
		g.expedites.Delete(node.id)
		g.relaxations.Delete(node.id)
		if g.HasMarker(node.id) {
			g.markers.Insert(node.id)
		}
	}
	delete(g.consumers, task.Id)
	g.reviews.Delete(task.Id)
	g.expedites.Delete(task.Id)
}

// observeProducer takes the task with the given id, which is nil unless it is live.
func (g *Graph) observeProducer(id uint64, task *ledgerpb.Task) {
	node := g.producers[id]
	if node == nil {
		return
	}
	if task != nil && node.neededBy < ledger.GetTargetFinish(task) {
		g.expedites.Insert(id)
	}
	if node.isLive == (task != nil) {
		return
	}
	node.isLive = task != nil
	for _, blocked := range node.compactConsumers() {
		if node.isLive {
			blocked.unfinishedCount++
			continue
		}
		blocked.unfinishedCount--
		if blocked.unfinishedCount == 0 {
			g.reviews.Insert(blocked.id)
		}
	}
}

func (g *Graph) observeMarker(id uint64) {
	node, hasMarker := g.producers[id], g.HasMarker(id)
	if node == nil {
		if hasMarker {
			g.markers.Insert(id)
		}
		return
	}
	hadMarker := node.hasMarker
	node.hasMarker = hasMarker
	for _, blocked := range node.compactConsumers() {
		if hasMarker && !hadMarker {
			blocked.failedCount++
		} else if hadMarker && !hasMarker {
			blocked.failedCount--
		}
		if hasMarker && blocked.mayBeRejected() {
			g.reviews.Insert(blocked.id)
		}
	}
}

// CompleteTransaction adds a failure marker for each producer that the transaction ends without success.
func (g *Graph) CompleteTransaction(transaction *ledgerpb.Transaction) {
	if len(g.producers) == 0 {
		return
	}
	for _, task := range transaction.Tasks {
		if ledger.IsFinished(task) && task.Status != ledgerpb.Status_STATUS_SUCCEEDED && g.producers[task.Id] != nil {
			AddMarker(transaction, task)
		}
	}
}

// MarkFailedProducers adds to transaction, which has a task that ResolveDependencies has resolved with finished,
// the missing failure markers of the producers that had already ended.
func (g *Graph) MarkFailedProducers(transaction *ledgerpb.Transaction, task *ledgerpb.Task, finished map[string]*ledgerpb.Task) {
	if !ledger.IsBlocked(task) || ledger.IsFinished(task) || task.Spec.Pipeline.Tolerance == nil {
		return
	}
	for _, requestID := range slices.Compact(slices.Sorted(ledger.ListDependencies(task.Spec))) {
		producer := finished[requestID]
		if producer == nil || !ledger.IsRequeueable(producer) || g.state.HasTask(producer.Id) || g.HasMarker(producer.Id) {
			continue
		}
		if _, isBlocker := slices.BinarySearch(task.Spec.Pipeline.BlockerIds, producer.Id); isBlocker {
			AddMarker(transaction, producer)
		}
	}
}

// AddMarker makes transaction write the failure marker of task, which has ended without success.
func AddMarker(transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	marker := &ledgerpb.Setting{Key: makeMarkerKey(task.Id), Value: []byte(task.RequestId), Revision: transaction.Sequence}
	transaction.Settings = append(transaction.Settings, marker)
}

// HasMarker reports whether the task with the given id has ended without success, and a consumer may still need to know that.
func (g *Graph) HasMarker(id uint64) bool { return g.state.Setting(makeMarkerKey(id)) != nil }

// RemoveMarker makes transaction, which requeues the task with the given id, delete its failure marker if it has one.
// The consumers that have tolerated its failure then wait for it again.
func (g *Graph) RemoveMarker(transaction *ledgerpb.Transaction, id uint64) {
	if g.HasMarker(id) {
		transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: makeMarkerKey(id), Revision: transaction.Sequence})
	}
}

// IsRejectingConsumers reports whether the task with the given id has ended without success, and that may yet reject a consumer.
func (g *Graph) IsRejectingConsumers(id uint64) bool {
	if !g.HasMarker(id) {
		return false
	}
	for consumerID := range g.ListConsumers(id) {
		if g.consumers[consumerID].mayBeRejected() && g.FindFailedProducer(g.state.Task(consumerID)) != "" {
			return true
		}
	}
	return false
}

// FindFailedProducer returns the request ID of a dependency of the blocked task whose failure it does not tolerate, or "".
func (g *Graph) FindFailedProducer(task *ledgerpb.Task) string {
	return findExcessFailure(task, g.listFailedDependencies(task))
}

// listFailedDependencies returns the request IDs of the blocked task's dependencies that did not succeed, up to the first that it does not tolerate.
func (g *Graph) listFailedDependencies(task *ledgerpb.Task) []string {
	pipeline := task.Spec.Pipeline
	failedIDs := slices.Clone(pipeline.Tolerance.GetFailedRequestIds())
	g.committer.AddCost(int64(len(pipeline.BlockerIds)))
	for _, id := range pipeline.BlockerIds {
		if g.state.HasTask(id) {
			continue
		}
		if marker := g.state.Setting(makeMarkerKey(id)); marker != nil && !ledger.IsFailedDependency(task.Spec, string(marker.Value)) {
			if failedIDs = append(failedIDs, string(marker.Value)); findExcessFailure(task, failedIDs) != "" {
				break
			}
		}
	}
	return failedIDs
}

// GetNeededBy returns the value for Task.NeededBy that the task's consumers imply.
func (g *Graph) GetNeededBy(task *ledgerpb.Task) int64 {
	if node := g.producers[task.Id]; node != nil && node.neededBy < ledger.GetTargetFinish(task) {
		return node.neededBy
	}
	return task.NeededBy
}

// ListConsumers yields the ids of the blocked tasks that depend on the task with the given id.
func (g *Graph) ListConsumers(id uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if node := g.producers[id]; node != nil {
			for _, blocked := range node.consumers {
				if !blocked.isRemoved() && !yield(blocked.id) {
					return
				}
			}
		}
	}
}

// HasConsumers reports whether ListConsumers yields anything.
func (g *Graph) HasConsumers(id uint64) bool { return g.producers[id] != nil }

// ListRelievedProducers returns the ids of the tasks that have lost half or all of their consumers with the last observed change.
func (g *Graph) ListRelievedProducers() []uint64 { return g.relievedIDs }

// HasWork reports whether Tick has anything to do.
func (g *Graph) HasWork() bool {
	return g.reviews.Len()+g.expedites.Len()+g.relaxations.Len()+g.markers.Len() > 0
}

// Tick works until the committer's cost limit.
func (g *Graph) Tick(now int64) {
	for g.HasWork() && g.committer.IsWithinCostLimit() {
		g.committer.AddCost(1)
		// A consumer is younger than its producers, so descending ids visit each task once.
		if id, found := g.expedites.PopMax(); found {
			g.expediteTask(now, id)
		} else if id, found := g.relaxations.PopMax(); found {
			g.relaxProducer(now, g.producers[id])
		}
		if id, found := g.reviews.PopMin(); found {
			g.reviewConsumer(now, g.state.Task(id))
		}
		if id, found := g.markers.PopMin(); found && g.producers[id] == nil && g.HasMarker(id) {
			transaction := g.committer.NewTransaction(now)
			transaction.Settings = []*ledgerpb.Setting{{Key: makeMarkerKey(id), Revision: transaction.Sequence}}
			_ = g.committer.Commit(transaction)
		}
	}
}

func (g *Graph) reviewConsumer(now int64, task *ledgerpb.Task) {
	if g.decider.AwaitsNotices(task) {
		g.postponedTask = task
		return
	}
	blocked := g.consumers[task.Id]
	isReady := blocked.unfinishedCount == 0 && !lifecycle.IsAwaitingApproval(task)
	if !g.state.MayAdoptData(task) && (isReady || blocked.mayBeRejected() && g.FindFailedProducer(task) != "") {
		g.decider.ReviewBlockedTask(now, task)
	}
}

// expediteTask commits the time by which a task is needed or, if it is blocked, passes that on to its producers.
func (g *Graph) expediteTask(now int64, id uint64) {
	task := g.state.Task(id)
	if task == nil {
		return
	}
	neededBy := g.GetNeededBy(task)
	if !ledger.IsBlocked(task) {
		// A first stage that awaits further consumers gets the time with its next decision.
		if neededBy != task.NeededBy && !task.Decision.AwaitsConsumers {
			g.decider.ExpediteTask(now, task, neededBy)
		}
		return
	}
	spec, latestFinish := task.Spec, g.computeProducerFinish(task)
	g.committer.AddCost(int64(len(spec.Pipeline.BlockerIds)))
	for _, producerID := range spec.Pipeline.BlockerIds {
		if node := g.producers[producerID]; node.isLive && latestFinish < node.neededBy {
			node.neededBy = latestFinish
			g.expedites.Insert(producerID)
		}
	}
}

// computeProducerFinish returns when the producers of a blocked task should finish.
func (g *Graph) computeProducerFinish(task *ledgerpb.Task) int64 {
	spec, duration := task.Spec, ledger.GetInitialDuration(task)
	// Only similar jobs justify less time than the task is planned for.
	if task.Prediction.GetSimilarJobCount() > 0 {
		duration = min(duration, ledger.EstimateLongRunTime(task))
	}
	duration = max(duration, ledger.GetExpectedDuration(task))
	return max(1, min(spec.Deadline, cmp.Or(g.GetNeededBy(task), spec.Deadline))-duration*(100+handoffPercent)/100-handoffMargin)
}

func (g *Graph) queueRelaxations(blocked *ledgerpb.Task) {
	for _, node := range g.consumers[blocked.Id].producers {
		g.relaxations.Insert(node.id)
	}
}

// relaxProducer computes again when a producer is needed. It commits that or, if the producer is blocked, passes it on.
func (g *Graph) relaxProducer(now int64, node *producer) {
	task := g.state.Task(node.id)
	if task == nil {
		return
	}
	neededBy := int64(timeline.Forever)
	// Consumers are usually updated from the first on, so the last one ends the search.
	for _, blocked := range slices.Backward(node.compactConsumers()) {
		g.committer.AddCost(1)
		if neededBy = min(neededBy, g.computeProducerFinish(g.state.Task(blocked.id))); neededBy <= node.neededBy {
			break
		}
	}
	node.neededBy = neededBy
	if neededBy >= task.Spec.Deadline {
		neededBy = 0
	}
	if ledger.IsBlocked(task) {
		g.committer.AddCost(int64(len(task.Spec.Pipeline.BlockerIds)))
		g.queueRelaxations(task)
	} else if neededBy != task.NeededBy {
		g.decider.ExpediteTask(now, task, neededBy)
	}
}

func getMaxFailedCount(task *ledgerpb.Task) int {
	tolerance := task.Spec.Pipeline.Tolerance
	if ledger.IsBlocked(task) && len(ledger.GetResumePoint(task).GetContent().GetStateTree()) > 0 {
		// A restore has made a dependency run again, whose outputs the saved state has seen.
		return len(tolerance.GetFailedRequestIds())
	}
	return int(tolerance.GetMaxFailedCount())
}
