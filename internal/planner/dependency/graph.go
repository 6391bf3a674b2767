// Package dependency indexes the edges between blocked tasks, the consumers, and the tasks that they wait for, the producers.
//
// A consumer's spec lists its producers once, and no record changes when one of them succeeds, so the
// cost is linear in the edges. A producer that leaves the live state has succeeded, unless the same
// transaction wrote a failure marker for it. The marker is a setting, which lasts until its last consumer is rejected.
// See journal/pipelines.md.
package dependency

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// markerPrefix and a producer's id are the key of its failure marker, whose value is its request ID.
const markerPrefix = "failed-dependencies/"

// A producer should finish handoffMargin milliseconds, and handoffPercent of its consumer's duration, before the consumer must start.
const (
	handoffMargin  = 2 * lifecycle.RejectionMargin
	handoffPercent = 10
)

// Decider is the part of the planner that decides about the tasks of a Graph.
type Decider interface {
	// ReviewBlockedTask commits the next decision of a consumer that has a failed producer, or no unfinished one.
	ReviewBlockedTask(now int64, task *ledgerpb.Task)
	// ExpediteTask commits an earlier Task.NeededBy for a task that is not blocked.
	ExpediteTask(now int64, task *ledgerpb.Task, neededBy int64)
}

// Graph holds the edges of one shard.
type Graph struct {
	state     *ledger.State
	committer *commit.Committer
	decider   Decider

	producers map[uint64]*producer
	// unfinishedCounts counts the live producers of each consumer.
	unfinishedCounts map[uint64]int
	// reviews has the consumers that may be ready or have a failed producer, expedites the tasks whose
	// latest finish may have become earlier, and markers the producers whose marker may be obsolete.
	reviews, expedites, markers btree.Set[uint64]
}

type producer struct {
	consumerIDs map[uint64]struct{}
	isLive      bool
	// neededBy never increases, so that the end of a consumer costs nothing.
	neededBy int64
}

// NewGraph returns a graph that has observed no record.
func NewGraph(state *ledger.State, committer *commit.Committer, decider Decider) *Graph {
	return &Graph{state: state, committer: committer, decider: decider, producers: map[uint64]*producer{}, unfinishedCounts: map[uint64]int{}}
}

func makeMarkerKey(id uint64) string { return markerPrefix + strconv.FormatUint(id, 10) }

// Observe updates the graph after change was applied or reverted.
func (g *Graph) Observe(change *ledger.Change) {
	for _, task := range change.Tasks {
		if len(g.producers) > 0 || ledger.IsBlocked(task.New) {
			g.observeConsumer(task.Old, task.New)
			g.observeProducer(cmp.Or(task.New, task.Old).GetId(), task.New)
		}
	}
	for _, setting := range change.Settings {
		if suffix, isMarker := strings.CutPrefix(setting.New.GetKey(), markerPrefix); isMarker {
			id, _ := strconv.ParseUint(suffix, 10, 64)
			g.observeMarker(id)
		}
		if setting.Old.GetKey() == ledger.ReconcilingKey {
			for id := range g.unfinishedCounts {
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
		}
		g.reviews.Insert(task.Id)
		g.expedites.Insert(task.Id)
	case wasBlocked:
		g.removeEdges(old)
	}
}

func (g *Graph) addEdges(consumer *ledgerpb.Task) {
	unfinishedCount := 0
	for _, id := range consumer.Spec.Pipeline.BlockerIds {
		if g.producers[id] == nil {
			g.producers[id] = &producer{consumerIDs: map[uint64]struct{}{}, isLive: g.state.HasTask(id), neededBy: timeline.Forever}
		}
		g.producers[id].consumerIDs[consumer.Id] = struct{}{}
		if g.producers[id].isLive {
			unfinishedCount++
		}
	}
	g.unfinishedCounts[consumer.Id] = unfinishedCount
}

func (g *Graph) removeEdges(consumer *ledgerpb.Task) {
	for _, id := range consumer.Spec.Pipeline.BlockerIds {
		delete(g.producers[id].consumerIDs, consumer.Id)
		if len(g.producers[id].consumerIDs) > 0 {
			continue
		}
		delete(g.producers, id)
		g.expedites.Delete(id)
		if g.HasMarker(id) {
			g.markers.Insert(id)
		}
	}
	delete(g.unfinishedCounts, consumer.Id)
	g.reviews.Delete(consumer.Id)
	g.expedites.Delete(consumer.Id)
}

// observeProducer takes the task with the given id, which is nil unless it is live.
func (g *Graph) observeProducer(id uint64, task *ledgerpb.Task) {
	node := g.producers[id]
	if node == nil {
		return
	}
	if task != nil && node.neededBy < lifecycle.GetTargetFinish(task) {
		g.expedites.Insert(id)
	}
	if node.isLive == (task != nil) {
		return
	}
	node.isLive = task != nil
	for consumerID := range node.consumerIDs {
		if node.isLive {
			g.unfinishedCounts[consumerID]++
			continue
		}
		g.unfinishedCounts[consumerID]--
		if g.unfinishedCounts[consumerID] == 0 {
			g.reviews.Insert(consumerID)
		}
	}
}

func (g *Graph) observeMarker(id uint64) {
	if g.producers[id] == nil {
		g.markers.Insert(id)
		return
	}
	for consumerID := range g.producers[id].consumerIDs {
		g.reviews.Insert(consumerID)
	}
}

// CompleteTransaction adds a failure marker for each producer that the transaction ends without success.
func (g *Graph) CompleteTransaction(transaction *ledgerpb.Transaction) {
	if len(g.producers) == 0 {
		return
	}
	for _, task := range transaction.Tasks {
		if ledger.IsFinished(task) && task.Status != ledgerpb.Status_STATUS_SUCCEEDED && g.producers[task.Id] != nil {
			marker := &ledgerpb.Setting{Key: makeMarkerKey(task.Id), Value: []byte(task.RequestId), Revision: transaction.Sequence}
			transaction.Settings = append(transaction.Settings, marker)
		}
	}
}

// HasMarker reports whether the task with the given id has ended without success, and its consumers are still being rejected.
func (g *Graph) HasMarker(id uint64) bool { return g.state.Setting(makeMarkerKey(id)) != nil }

// FindFailedProducer returns the request ID of a producer of the blocked task that did not succeed, or "".
func (g *Graph) FindFailedProducer(task *ledgerpb.Task) string {
	g.committer.AddCost(int64(len(task.Spec.Pipeline.BlockerIds)))
	for _, id := range task.Spec.Pipeline.BlockerIds {
		if g.state.HasTask(id) {
			continue
		}
		if marker := g.state.Setting(makeMarkerKey(id)); marker != nil {
			return string(marker.Value)
		}
	}
	return ""
}

// GetNeededBy returns the value for Task.NeededBy that the task's consumers imply.
func (g *Graph) GetNeededBy(task *ledgerpb.Task) int64 {
	if node := g.producers[task.Id]; node != nil && node.neededBy < lifecycle.GetTargetFinish(task) {
		return node.neededBy
	}
	return task.NeededBy
}

// HasWork reports whether Tick has anything to do.
func (g *Graph) HasWork() bool { return g.reviews.Len()+g.expedites.Len()+g.markers.Len() > 0 }

// Tick works until the committer's cost limit.
func (g *Graph) Tick(now int64) {
	for g.HasWork() && g.committer.IsWithinCostLimit() {
		g.committer.AddCost(1)
		// A consumer is younger than its producers, so descending ids visit each task once.
		if id, found := g.expedites.PopMax(); found {
			g.expediteTask(now, id)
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
	isReady := g.unfinishedCounts[task.Id] == 0 && !lifecycle.IsAwaitingApproval(task)
	if !g.state.MayAdoptData(task) && (isReady || g.FindFailedProducer(task) != "") {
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
		if neededBy != task.NeededBy {
			g.decider.ExpediteTask(now, task, neededBy)
		}
		return
	}
	spec := task.Spec
	latestFinish := max(1, min(spec.Deadline, cmp.Or(neededBy, spec.Deadline))-spec.Duration*(100+handoffPercent)/100-handoffMargin)
	g.committer.AddCost(int64(len(spec.Pipeline.BlockerIds)))
	for _, producerID := range spec.Pipeline.BlockerIds {
		if node := g.producers[producerID]; node.isLive && latestFinish < node.neededBy {
			node.neededBy = latestFinish
			g.expedites.Insert(producerID)
		}
	}
}
