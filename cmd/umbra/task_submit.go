package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/taskfile"
)

const taskSourceHelp = `A task comes from flags, or from YAML or JSON files whose keys are the flags' names. A file
may hold many tasks, "-" is standard input, and flags override the files.`

func newTaskSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit [FILE...] [flags] [-- COMMAND...]",
		Short: "Submit tasks and print their decisions",
		Long: "Submit tasks and print their decisions.\n\n" + taskSourceHelp + `

Submitting a task with an ID again returns the existing task, so an interrupted submission
can be repeated. A relative deadline counts from the first submission.`,
		Example: `  umbra task submit --id hello --power 120W --duration 10s --deadline 1h --wait -- echo hello
  umbra task submit --power 300W --min-power 100W --duration 90m --deadline 6h --state 20MB --synthetic
  umbra task submit tiles.yaml --label campaign=arctic`,
	}
	readTasks := addTaskSourceFlags(command)
	shouldWait := command.Flags().Bool("wait", false, "wait until the tasks finish, and exit with 3 unless all succeed")
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		requests, err := readTasks(arguments)
		if err != nil {
			return err
		}
		tasks, submitError := submitTasks(command.Context(), cluster, requests)
		if *shouldWait && submitError == nil {
			if tasks, err = waitForTasks(command, cluster, tasks); err != nil {
				return err
			}
		}
		return errors.Join(printTasks(command, tasks), submitError, checkNoneFailed(tasks))
	})
	return command
}

func newTaskPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "plan [FILE...] [flags] [-- COMMAND...]",
		Short:   "Show the decision that a task would get now, and submit nothing",
		Long:    "Show the decision that each task would get now, on its own, and submit nothing.\n\n" + taskSourceHelp,
		Example: "  umbra task plan --power 1.5kW --duration 2h --deadline 3h --synthetic",
	}
	readTasks := addTaskSourceFlags(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		requests, err := readTasks(arguments)
		if err != nil {
			return err
		}
		rejectedCount := 0
		for index, request := range requests {
			response, err := cluster.Tasks.PlanTask(command.Context(), &umbrav1.PlanTaskRequest{Tenant: cluster.tenant, Spec: request.Spec})
			if err != nil {
				return addOrigin(request, err)
			}
			if response.Decision.GetOutcome() == umbrav1.Outcome_OUTCOME_REJECTED {
				rejectedCount++
			}
			err = printResult(command, response, func(rows *table) {
				if index > 0 {
					rows.addRow()
				}
				rows.addField("Source", request.Origin)
				rows.addField("Request", describeRequest(request.Spec))
				addDecisionFields(rows, response.Decision, time.Now())
				addReservation(rows, response.Reservation)
			})
			if err != nil {
				return err
			}
		}
		if rejectedCount > 0 {
			return exitError{fmt.Errorf("%s would be rejected", formatCount(rejectedCount, "task")), exitTaskFailed}
		}
		return nil
	})
	return command
}

// addTaskSourceFlags adds a flag for each field of a task. The returned function
// builds the tasks that the flags and the command's arguments describe.
func addTaskSourceFlags(command *cobra.Command) (readTasks func(arguments []string) ([]*taskfile.Task, error)) {
	flags, fields := command.Flags(), taskfile.Fields()
	flags.SortFlags = false
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if index := slices.IndexFunc(fields, func(field taskfile.Field) bool { return slices.Contains(field.Aliases, name) }); index >= 0 {
			name = fields[index].Name
		}
		return pflag.NormalizedName(name)
	})
	paths := flags.StringArrayP("file", "f", nil, "task `file`, like a FILE argument")
	fieldValues := make([][]string, len(fields))
	for i, field := range fields {
		addValue := func(value string) error {
			if field.Kind == taskfile.Scalar || field.Kind == taskfile.Boolean {
				fieldValues[i] = nil
			}
			fieldValues[i] = append(fieldValues[i], value)
			return taskfile.NewTask(time.Now()).Set(field, value)
		}
		if field.Kind == taskfile.Boolean {
			flags.BoolFunc(field.Name, field.Usage, addValue)
		} else {
			flags.Func(field.Name, field.Usage, addValue)
		}
	}
	completeFlag(command, "priority", listEnumNames[umbrav1.Priority]()...)
	return func(arguments []string) ([]*taskfile.Task, error) {
		var jobCommand []string
		if dash := command.ArgsLenAtDash(); dash >= 0 {
			arguments, jobCommand = arguments[:dash], arguments[dash:]
		}
		tasks, err := readTaskFiles(command.InOrStdin(), append(*paths, arguments...))
		if err != nil {
			return nil, exitError{err, exitUsage}
		}
		originByID := map[string]string{}
		for _, task := range tasks {
			for i, values := range fieldValues {
				if values != nil {
					err = errors.Join(err, task.Set(fields[i], values...))
				}
			}
			if len(jobCommand) > 0 {
				task.SetCommand(jobCommand)
			}
			if err := errors.Join(err, task.Finish()); err != nil {
				return nil, exitError{addOrigin(task, err), exitUsage}
			}
			if origin, ok := originByID[task.RequestID]; ok {
				return nil, newUsageError("%s: the ID %q is also that of the task at %s", task.Origin, task.RequestID, origin)
			}
			originByID[task.RequestID] = task.Origin
		}
		return tasks, nil
	}
}

// readTaskFiles returns one empty task if there is no file.
func readTaskFiles(stdin io.Reader, paths []string) ([]*taskfile.Task, error) {
	now := time.Now()
	if len(paths) == 0 {
		return []*taskfile.Task{taskfile.NewTask(now)}, nil
	}
	var tasks []*taskfile.Task
	for _, path := range paths {
		source := io.NopCloser(stdin)
		if path != "-" {
			var err error
			if source, err = os.Open(path); err != nil {
				return nil, fmt.Errorf("read the task file (a job's command goes after --): %w", err)
			}
		}
		fileTasks, err := taskfile.Read(source, path, now)
		source.Close()
		if err != nil {
			return nil, err
		}
		tasks = append(tasks, fileTasks...)
	}
	return tasks, nil
}

func addOrigin(task *taskfile.Task, err error) error {
	if task.Origin == "" {
		return err
	}
	return fmt.Errorf("%s: %w", task.Origin, err)
}

// submitTasks returns the tasks that the cluster acknowledged, and an error about the others.
func submitTasks(ctx context.Context, cluster *connection, tasks []*taskfile.Task) ([]*umbrav1.Task, error) {
	requests := make([]*umbrav1.SubmitTaskRequest, len(tasks))
	for i, task := range tasks {
		requests[i] = &umbrav1.SubmitTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestID, Spec: task.Spec}
	}
	results, _ := cluster.SubmitMany(ctx, requests) // The error is also in the results that it affects.
	return mapTasks(len(tasks), func(i int) (*umbrav1.Task, error) {
		result := results[i]
		if status.Code(result.Err) == codes.AlreadyExists && tasks[i].HasRelativeTimes() {
			result = resubmitTask(ctx, cluster, tasks[i])
		}
		if result.Err != nil {
			return nil, addOrigin(tasks[i], fmt.Errorf("submit %q: %w", tasks[i].RequestID, result.Err))
		}
		if result.Task.Spec == nil {
			result.Task.Spec = tasks[i].Spec
		}
		return result.Task, nil
	})
}

// resubmitTask repeats a submission with the absolute times of the first one. The server compares the rest.
func resubmitTask(ctx context.Context, cluster *connection, task *taskfile.Task) client.SubmitResult {
	existing, err := cluster.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestID})
	if err != nil {
		return client.SubmitResult{Err: err}
	}
	response, err := cluster.Tasks.SubmitTask(ctx,
		&umbrav1.SubmitTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestID, Spec: task.GetRetrySpec(existing.Task.Spec)})
	return client.SubmitResult{Task: response.GetTask(), Err: err}
}
