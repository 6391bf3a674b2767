package shard

import (
	"iter"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// The planner sees only live tasks. A command that depends on tasks, or amends one, also gets those that have finished.

func getAmendment(command *ledgerpb.Command) *ledgerpb.AmendCommand {
	if update := command.GetUpdate(); update != nil {
		return update
	}
	return command.GetRequeue()
}

// listDependencyKeys yields the tasks on which spec, which may be nil, depends.
func listDependencyKeys(tenant string, spec *ledgerpb.Spec) iter.Seq[store.RequestKey] {
	return func(yield func(store.RequestKey) bool) {
		for requestID := range ledger.ListDependencies(spec) {
			if !yield(store.RequestKey{Tenant: tenant, RequestID: requestID}) {
				return
			}
		}
	}
}

// indexDependencies numbers the distinct dependencies of the submissions in commands, from len(commands) on. It returns nil if there is none.
func indexDependencies(commands []*ledgerpb.Command) (indexes map[store.RequestKey]int) {
	for _, command := range commands {
		submit := command.GetSubmit()
		if submit.GetSpec().GetPipeline() == nil || submit.ForwardTo != nil {
			continue
		}
		for key := range listDependencyKeys(submit.Tenant, submit.Spec) {
			if indexes == nil {
				indexes = map[store.RequestKey]int{}
			}
			if _, found := indexes[key]; !found {
				indexes[key] = len(commands) + len(indexes)
			}
		}
	}
	return indexes
}

// executeCommand answers a command from finished, the finished task or pointer that it names, or else runs it in the planner.
func (c *Core) executeCommand(now int64, queued *queuedCommand, finished *ledgerpb.Task) (result *ledgerpb.Result, err error) {
	command, related := queued.command, map[string]*ledgerpb.Task(nil)
	switch {
	case finished != nil && getAmendment(command) == nil:
		result = c.planner.RecordAnswer(now, command, finished, answerFromFinishedTask(command, finished))
	case finished != nil && finished.Status != ledgerpb.Status_STATUS_FORWARDED && !c.hasExpired(finished, now):
		related, err = c.findFinishedDependencies(queued.call, finished.Tenant, finished.Spec)
		related[finished.RequestId] = finished
	case queued.call.dependencyIndexes != nil && command.GetSubmit() != nil && command.GetSubmit().ForwardTo == nil:
		related, err = c.findFinishedDependencies(queued.call, command.GetSubmit().Tenant, command.GetSubmit().Spec)
	case c.state.IsReconciling() && command.GetReport().GetInventory() != nil:
		if err = c.repeatLostRequeues(now, command.GetReport().GetInventory()); err == nil {
			result = c.planner.Execute(now, command)
		}
	default:
		result = c.planner.Execute(now, command)
	}
	if related != nil && err == nil {
		result = c.planner.ExecuteWithFinished(now, command, related)
	}
	c.collectChanges()
	return result, err
}

// findFinishedDependencies returns a map, also with an error. It may have an obsolete record of a task that is live again.
func (c *Core) findFinishedDependencies(call *call, tenant string, spec *ledgerpb.Spec) (map[string]*ledgerpb.Task, error) {
	tasks := map[string]*ledgerpb.Task{}
	var unread []store.RequestKey
	for key := range listDependencyKeys(tenant, spec) {
		task, err := c.findRecentTask(key, ledger.HashRequest(key.Tenant, key.RequestID))
		if err != nil {
			return tasks, err
		}
		switch index, isLookedUp := call.dependencyIndexes[key]; {
		case task != nil:
			tasks[key.RequestID] = task
		case isLookedUp && c.finished.canUseLookup(call.lookup):
			tasks[key.RequestID] = call.lookup.Tasks[index]
		default:
			unread = append(unread, key)
		}
	}
	lookup, err := c.store.FindFinishedTasks(unread)
	if err != nil {
		return tasks, err
	}
	for index, key := range unread {
		tasks[key.RequestID] = lookup.Tasks[index]
	}
	return tasks, nil
}

// repeatLostRequeues shows the planner each finished task of which inventory lists a version that the ledger lacks.
func (c *Core) repeatLostRequeues(now int64, inventory *ledgerpb.InventoryReport) error {
	for _, version := range inventory.Versions {
		if version.RequestId == "" || c.state.Task(version.ObjectId) != nil ||
			ledger.CompareVersions(version.Checkpoint.GetContent(), c.state.Object(version.ObjectId).GetContent()) <= 0 {
			continue
		}
		key := store.RequestKey{Tenant: version.Tenant, RequestID: version.RequestId}
		finished, err := c.findRecentTask(key, ledger.HashRequest(key.Tenant, key.RequestID))
		if err != nil {
			return err
		}
		if finished == nil {
			lookup, err := c.store.FindFinishedTasks([]store.RequestKey{key})
			if err != nil {
				return err
			}
			finished = lookup.Tasks[0]
		}
		// The store may be deleting the rows of a task that is past its retention.
		if finished != nil && !c.hasExpired(finished, now) {
			c.planner.RepeatLostRequeue(now, finished, version)
		}
	}
	return nil
}
