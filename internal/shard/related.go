package shard

import (
	"cmp"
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

// maxUnreadDependencies is how many dependencies of one command Step may read from the store.
const maxUnreadDependencies = 16

// getDependentSubmission returns the submission or the plan in command if the planner resolves its dependencies, or nil.
func getDependentSubmission(command *ledgerpb.Command) *ledgerpb.SubmitCommand {
	if submit := cmp.Or(command.GetSubmit(), command.GetPlan()); submit.GetSpec().GetPipeline() != nil && submit.ForwardTo == nil {
		return submit
	}
	return nil
}

func mayHaveDependencies(command *ledgerpb.Command) bool {
	return command.GetRequeue() != nil || getDependentSubmission(command) != nil
}

// listDependencyKeys yields the dependencies that command needs. finished is the task that it names, or nil.
func listDependencyKeys(command *ledgerpb.Command, finished *ledgerpb.Task) iter.Seq[store.RequestKey] {
	submit := getDependentSubmission(command)
	tenant, spec := submit.GetTenant(), submit.GetSpec()
	if command.GetRequeue() != nil {
		tenant, spec = finished.GetTenant(), finished.GetSpec()
	}
	return func(yield func(store.RequestKey) bool) {
		for requestID := range ledger.ListDependencies(spec) {
			if !yield(store.RequestKey{Tenant: tenant, RequestID: requestID}) {
				return
			}
		}
	}
}

// executeCommand answers a command from finished, the finished task or pointer that it names, or else runs it in the planner.
func (c *Core) executeCommand(now int64, queued *queuedCommand, finished *ledgerpb.Task) (result *ledgerpb.Result, err error) {
	command := queued.command
	switch submit := command.GetSubmit(); {
	// The import of a pointer reaches no client, and a forced finish needs it.
	case finished != nil && submit != nil && (!submit.HasOwner || submit.ForwardTo == nil) && ledger.MayHaveLostRequeue(finished, c.state.GetPendingRestoreTime()):
		result = refuseUntilInventories(finished)
	case finished != nil && getAmendment(command) == nil:
		result = c.planner.GetCallLog().RecordAnswer(now, command, finished, answerFromFinishedTask(command, finished))
	case finished != nil && finished.Status != ledgerpb.Status_STATUS_FORWARDED && !c.hasExpired(finished, now):
		result, err = c.executeWithDependencies(now, queued, finished)
	case getDependentSubmission(command) != nil:
		result, err = c.executeWithDependencies(now, queued, nil)
	case c.state.IsReconciling() && command.GetReport().GetInventory() != nil:
		if err = c.repeatLostRequeues(now, command.GetReport().GetInventory()); err == nil {
			result = c.planner.Execute(now, command)
		}
	default:
		result = c.planner.Execute(now, command)
	}
	c.collectChanges()
	return result, err
}

func refuseUntilInventories(finished *ledgerpb.Task) *ledgerpb.Result {
	return &ledgerpb.Result{Refusal: ledgerpb.Refusal_REFUSAL_EXHAUSTED, Message: ledger.DescribePendingRestore(finished)}
}

// executeWithDependencies gives the planner finished, which may be nil, and the command's finished
// dependencies. Those may include an obsolete record of a task that is live again.
func (c *Core) executeWithDependencies(now int64, queued *queuedCommand, finished *ledgerpb.Task) (*ledgerpb.Result, error) {
	var stored map[store.RequestKey]*ledgerpb.Task
	if lookup := queued.call.lookup; c.finished.canUseLookup(lookup) {
		stored = lookup.Dependencies
	}
	tasks := map[string]*ledgerpb.Task{}
	var unread []store.RequestKey
	for key := range listDependencyKeys(queued.command, finished) {
		recent, err := c.findRecentTask(key, ledger.HashRequest(key.Tenant, key.RequestID))
		if err != nil {
			return nil, err
		}
		if task, isRead := stored[key]; recent != nil || task != nil {
			tasks[key.RequestID] = cmp.Or(recent, task)
		} else if !isRead && c.state.FindTask(key.Tenant, key.RequestID) == nil {
			unread = append(unread, key)
		}
	}
	// The task has finished since the lookup, or a snapshot has replaced the store. A retry has a new lookup.
	if len(unread) > maxUnreadDependencies {
		return c.refuseOverload("the dependencies of the task must be read again"), nil
	}
	dependencies, err := c.store.FindDependencies(unread)
	if err != nil {
		return nil, err
	}
	for index, key := range unread {
		tasks[key.RequestID] = dependencies[index]
	}
	if restoreTime := c.state.GetPendingRestoreTime(); restoreTime != 0 {
		for key := range listDependencyKeys(queued.command, finished) {
			if task := tasks[key.RequestID]; task != nil && ledger.MayHaveLostRequeue(task, restoreTime) && c.state.FindTask(key.Tenant, key.RequestID) == nil {
				return refuseUntilInventories(task), nil
			}
		}
	}
	if finished != nil {
		tasks[finished.RequestId] = finished
	}
	return c.planner.ExecuteWithFinished(now, queued.command, tasks), nil
}

// repeatLostRequeues shows the planner each finished task that inventory may show as requeued.
func (c *Core) repeatLostRequeues(now int64, inventory *ledgerpb.InventoryReport) error {
	for _, version := range c.planner.ListPossibleRequeues(inventory) {
		var readErr error
		findFinished := func(requestID string) *ledgerpb.Task {
			finished, err := c.readUnexpiredTask(now, store.RequestKey{Tenant: version.Tenant, RequestID: requestID})
			readErr = cmp.Or(readErr, err)
			return finished
		}
		if c.planner.RepeatLostRequeue(now, findFinished(version.RequestId), version, findFinished); readErr != nil {
			return readErr
		}
	}
	return nil
}

// readUnexpiredTask returns the finished task with key, or nil.
func (c *Core) readUnexpiredTask(now int64, key store.RequestKey) (*ledgerpb.Task, error) {
	finished, err := c.findRecentTask(key, ledger.HashRequest(key.Tenant, key.RequestID))
	if err != nil {
		return nil, err
	}
	if finished == nil {
		lookup, err := c.store.FindFinishedTasks([]store.RequestKey{key})
		if err != nil {
			return nil, err
		}
		finished = lookup.Tasks[0]
	}
	// The store may be deleting the rows of a task that is past its retention.
	if finished != nil && c.hasExpired(finished, now) {
		finished = nil
	}
	return finished, nil
}
