package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/taskfile"
)

func newTaskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "task",
		Short: "Submit, inspect, cancel and approve tasks",
		Example: `  umbra task submit --id hello --power 120W --duration 10s --deadline 1h --wait -- echo hello
  umbra task get hello`,
	}
	addClientFlags(command)
	addTenantFlag(command)
	return command
}

func newTaskGetCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "get ID",
		Short:             "Show a task's state, decision, checkpoint and usage",
		Example:           "  umbra task get mosaic-17",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeRequestIDs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Tasks.GetTask(command.Context(), &umbrav1.GetTaskRequest{Tenant: cluster.tenant, RequestId: arguments[0]})
			if err != nil {
				return err
			}
			return printResult(command, response.Task, func(rows *table) { addTaskDetails(rows, response.Task, time.Now()) })
		}),
	}
}

func newTaskExplainCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "explain ID",
		Short:             "Show what a task waits for now, when it should run, and what would fit sooner",
		Example:           "  umbra task explain mosaic-17",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeRequestIDs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Tasks.ExplainTask(command.Context(), &umbrav1.ExplainTaskRequest{Tenant: cluster.tenant, RequestId: arguments[0]})
			if err != nil {
				return err
			}
			return printResult(command, response, func(rows *table) {
				task, outlook, now := response.Task, response.Outlook, time.Now()
				if outlook == nil {
					outlook = task.Decision
				}
				rows.addField("Task", task.RequestId)
				rows.addField("State", formatEnum(task.State))
				addDecisionFields(rows, outlook, now)
				rows.addField("Deadline", formatTimeFrom(task.Spec.GetDeadline(), now))
				rows.addField("Checkpoint", describeCheckpoint(task, now))
				addReservation(rows, task.Reservation)
			})
		}),
	}
}

func newTaskHistoryCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "history ID",
		Short:             "List a task's decisions, oldest first",
		Example:           "  umbra task history mosaic-17",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeRequestIDs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Tasks.ListDecisions(command.Context(), &umbrav1.ListDecisionsRequest{Tenant: cluster.tenant, RequestId: arguments[0]})
			if err != nil {
				return err
			}
			return printResult(command, response, func(rows *table) {
				rows.addRow("VERSION", "DECIDED", "OUTCOME", "CELL", "START", "CODE", "REASON")
				for _, decision := range response.Decisions {
					rows.addRow(decision.Version, formatTime(decision.DecidedAt), formatEnum(decision.Outcome), decision.Cell,
						formatTime(decision.Window.GetStart()), formatEnum(decision.Reason.GetCode()), decision.Reason.GetMessage())
				}
			})
		}),
	}
}

// filterFlags selects tasks.
type filterFlags struct {
	labels, states, outcomes []string
	cell                     string
}

func addFilterFlags(command *cobra.Command) *filterFlags {
	filter, flags := &filterFlags{}, command.Flags()
	flags.StringArrayVarP(&filter.labels, "label", "l", nil, "only tasks with this label, as `KEY=VALUE`; repeat it to require several")
	flags.StringSliceVar(&filter.states, "state", nil, "only tasks in one of these `states`, such as pending,running")
	flags.StringSliceVar(&filter.outcomes, "outcome", nil, "only tasks with one of these `outcomes`, such as deferred,needs_approval")
	flags.StringVar(&filter.cell, "cell", "", "only tasks on the cell with this `name`")
	completeFlag(command, "state", listEnumNames[umbrav1.TaskState]()...)
	completeFlag(command, "outcome", listEnumNames[umbrav1.Outcome]()...)
	return filter
}

func (f *filterFlags) isEmpty() bool {
	return len(f.labels)+len(f.states)+len(f.outcomes) == 0 && f.cell == ""
}

func (f *filterFlags) newFilter(tenant string, requestIDs []string) (filter *umbrav1.TaskFilter, err error) {
	filter = &umbrav1.TaskFilter{Tenant: tenant, Cell: f.cell, RequestIds: requestIDs}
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

type protoEnum interface {
	~int32
	protoreflect.Enum
}

// listEnumNames returns the short, lower-case names of an enum's values from 1 on.
func listEnumNames[Enum protoEnum]() []string {
	var names []string
	for number := 1; number < Enum(0).Descriptor().Values().Len(); number++ {
		names = append(names, strings.ToLower(formatEnum(Enum(number))))
	}
	return names
}

func parseEnums[Enum protoEnum](flagName string, texts []string) ([]Enum, error) {
	valueByName := map[string]Enum{}
	for index, name := range listEnumNames[Enum]() {
		valueByName[name], valueByName[strings.ToLower(fmt.Sprint(Enum(index+1)))] = Enum(index+1), Enum(index+1)
	}
	var values []Enum
	for _, text := range texts {
		value, ok := valueByName[strings.ReplaceAll(strings.ToLower(strings.TrimSpace(text)), "-", "_")]
		if !ok {
			return nil, newUsageError("%s is %q, expected one of %s", flagName, text, strings.Join(listEnumNames[Enum](), ", "))
		}
		values = append(values, value)
	}
	return values, nil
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
