package shard

import (
	"context"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// LookUpCommands reads the finished tasks that commands name or depend on. It may run on any goroutine.
func LookUpCommands(records Store, commands []*ledgerpb.Command) (*store.Lookup, error) {
	lookup, err := records.FindFinishedTasks(ListRequestKeys(commands))
	if err != nil || !slices.ContainsFunc(commands, mayHaveDependencies) {
		return lookup, err
	}
	lookup.Dependencies = map[store.RequestKey]*ledgerpb.Task{}
	var keys []store.RequestKey
	for index, command := range commands {
		for key := range listDependencyKeys(command, lookup.Tasks[index]) {
			if _, isListed := lookup.Dependencies[key]; !isListed {
				lookup.Dependencies[key], keys = nil, append(keys, key)
			}
		}
	}
	tasks, err := records.FindDependencies(keys)
	for index, task := range tasks {
		lookup.Dependencies[keys[index]] = task
	}
	return lookup, err
}

// lookUpCommands is LookUpCommands, or nil if commands name no task. However
// long the dependencies take to read, the result is valid until hold is released.
func (r *Replica) lookUpCommands(ctx context.Context, commands []*ledgerpb.Command, hold *floorHold) (*store.Lookup, error) {
	if slices.ContainsFunc(commands, mayHaveDependencies) {
		hold.sequence = r.store.WrittenSequence()
		// At most one trim precedes this input, and the floor lags by one.
		if err := r.post(ctx, func() { r.core.finished.holdFloor(hold) }); err != nil {
			return nil, err
		}
	} else if !slices.ContainsFunc(commands, func(command *ledgerpb.Command) bool { return getRequestKey(command) != store.RequestKey{} }) {
		return nil, nil
	}
	// The dependencies of a requeue are in the task's final record, which may not be written yet.
	if slices.ContainsFunc(commands, func(command *ledgerpb.Command) bool { return command.GetRequeue() != nil }) {
		if err := r.store.WaitUntilWritten(ctx, r.store.AppendedSequence()); err != nil {
			return nil, err
		}
	}
	return LookUpCommands(r.store, commands)
}
