package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

var errNoMatch = exitError{errors.New("no task matches the filter"), exitNotFound}

// filterFlags selects tasks.
type filterFlags struct {
	labels, states, outcomes []string
	cell, group, prefix      string
	flagSet                  *pflag.FlagSet
}

func addFilterFlags(command *cobra.Command) *filterFlags {
	filter, flags := &filterFlags{}, command.Flags()
	filter.addNameFlags(command)
	flags.StringSliceVar(&filter.states, "state", nil, "only tasks in one of these `states`, such as pending,running")
	flags.StringSliceVar(&filter.outcomes, "outcome", nil, "only tasks with one of these `outcomes`, such as deferred,needs_approval")
	flags.StringVar(&filter.cell, "cell", "", "only tasks on the cell with this `name`")
	completeFlag(command, "state", listEnumNames[umbrav1.TaskState]()...)
	completeFlag(command, "outcome", listEnumNames[umbrav1.Outcome]()...)
	return filter
}

// addNameFlags adds the flags that select by what a task was submitted with.
func (f *filterFlags) addNameFlags(command *cobra.Command) {
	flags := command.Flags()
	f.flagSet = flags
	flags.StringArrayVarP(&f.labels, "label", "l", nil, "only tasks with this label, as `KEY=VALUE`; repeat it to require several")
	flags.StringVarP(&f.group, "group", "g", "", "only tasks of the group with this `name`")
	flags.StringVar(&f.prefix, "prefix", "", "only tasks whose ID starts with this `text`")
}

// isEmpty reports whether the command line has none of the flags.
func (f *filterFlags) isEmpty() bool {
	return len(f.labels)+len(f.states)+len(f.outcomes) == 0 && f.cell+f.group+f.prefix == "" && f.checkValues() == nil
}

// checkValues refuses an empty value, such as that of an unset shell variable. It would match every task.
func (f *filterFlags) checkValues() error {
	return refuseEmptyFlags(f.flagSet, "group", "prefix", "cell", "state", "outcome")
}

// refuseEmptyFlags returns a usage error if a flag among names was given an empty value.
func refuseEmptyFlags(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		flag := flags.Lookup(name)
		if flag == nil || !flag.Changed {
			continue
		}
		if list, isList := flag.Value.(pflag.SliceValue); flag.Value.String() == "" || isList && len(list.GetSlice()) == 0 {
			return newUsageError("--%s is empty: give it a value, or omit it", name)
		}
	}
	return nil
}

func (f *filterFlags) newFilter(tenant string, requestIDs []string) (filter *umbrav1.TaskFilter, err error) {
	if err := f.checkValues(); err != nil {
		return nil, err
	}
	filter = &umbrav1.TaskFilter{Tenant: tenant, Cell: f.cell, Group: f.group, RequestIds: requestIDs, RequestIdPrefix: f.prefix}
	if err := taskfile.MergePairs(&filter.Labels, f.labels); err != nil {
		return nil, newUsageError("--label: %w", err)
	}
	if len(filter.Labels) < len(f.labels) {
		return nil, newUsageError("--label names a key twice, and a task has one value for each key")
	}
	if filter.States, err = parseEnums[umbrav1.TaskState]("--state", f.states); err != nil {
		return nil, err
	}
	filter.Outcomes, err = parseEnums[umbrav1.Outcome]("--outcome", f.outcomes)
	return filter, err
}

func collectTasks(ctx context.Context, cluster *connection, filter *umbrav1.TaskFilter) ([]*umbrav1.Task, error) {
	var tasks []*umbrav1.Task
	for task, err := range cluster.ListTasks(ctx, filter) {
		if err != nil {
			return nil, err
		}
		tasks = append(tasks, task)
	}
	return tasks, nil
}

// selectTasks returns the named tasks, with only their keys set, or else those that match the filter.
func selectTasks(command *cobra.Command, cluster *connection, requestIDs []string, flags *filterFlags) ([]*umbrav1.Task, error) {
	if (len(requestIDs) == 0) == flags.isEmpty() {
		return nil, newUsageError("expected either task IDs or a filter such as --label")
	}
	var tasks []*umbrav1.Task
	for _, requestID := range slices.Compact(slices.Sorted(slices.Values(requestIDs))) {
		tasks = append(tasks, &umbrav1.Task{Tenant: cluster.tenant, RequestId: requestID})
	}
	if len(tasks) > 0 {
		return tasks, nil
	}
	filter, err := flags.newFilter(cluster.tenant, nil)
	if err != nil {
		return nil, err
	}
	tasks, err = collectTasks(command.Context(), cluster, filter)
	if err == nil && len(tasks) == 0 {
		err = errNoMatch
	}
	return tasks, err
}
