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

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

const taskSourceHelp = `A task comes from flags, or from YAML or JSON files whose keys are the flags' names. A file
may hold many tasks, "-" is standard input, and flags override the files.`

// addTaskSourceFlags adds a flag for each field of a task. The returned function
// builds the tasks that the flags and the command's arguments describe. setDefaults fill in what those omit.
func addTaskSourceFlags(command *cobra.Command, setDefaults ...func(*taskfile.Task)) (readTasks func(arguments []string) ([]*taskfile.Task, error)) {
	flags, fields := command.Flags(), taskfile.Fields()
	flags.SortFlags = false
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if index := slices.IndexFunc(fields, func(field taskfile.Field) bool { return slices.Contains(field.Aliases, name) }); index >= 0 {
			name = fields[index].Name
		}
		return pflag.NormalizedName(name)
	})
	paths := flags.StringArrayP("file", "f", nil, "task `file`, like a FILE argument")
	idPrefix := flags.String("id-prefix", "", "`text` to put before each ID and group, and before the references among these tasks, to run a file anew")
	fieldValues := make([][]string, len(fields))
	for i, field := range fields {
		addValue := func(value string) error {
			if value == "" {
				return errors.New("the value is empty")
			}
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
			dash -= flags.NArg() - len(arguments) // The command may have taken leading arguments.
			arguments, jobCommand = arguments[:dash], arguments[dash:]
		}
		tasks, err := awaitTaskFiles(command.Context(), command.InOrStdin(), append(*paths, arguments...))
		if err != nil {
			return nil, err
		}
		for _, task := range tasks {
			for i, values := range fieldValues {
				if values != nil {
					err = errors.Join(err, task.OverrideField(fields[i], values...))
				}
			}
			if len(jobCommand) > 0 {
				task.SetCommand(jobCommand)
			}
			for _, setDefault := range setDefaults {
				setDefault(task)
			}
			if err := errors.Join(err, task.Finish()); err != nil {
				return nil, exitError{addOrigin(task, err), exitUsage}
			}
		}
		tasks, err = taskfile.ExpandArrays(tasks)
		if err != nil {
			return nil, exitError{err, exitUsage}
		}
		taskfile.AddPrefix(tasks, *idPrefix)
		originByID := map[string]string{}
		for _, task := range tasks {
			if origin, ok := originByID[task.RequestID]; ok {
				return nil, newUsageError("%s: the ID %q is also that of the task at %s", task.Origin, task.RequestID, origin)
			}
			originByID[task.RequestID] = task.Origin
		}
		return tasks, nil
	}
}

// awaitTaskFiles is readTaskFiles until ctx ends, since a terminal or a pipe may block forever.
func awaitTaskFiles(ctx context.Context, stdin io.Reader, paths []string) ([]*taskfile.Task, error) {
	var tasks []*taskfile.Task
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if tasks, err = readTaskFiles(stdin, paths); err != nil {
			err = exitError{err, exitUsage}
		}
	}()
	select {
	case <-done:
		return tasks, err
	case <-ctx.Done():
		return nil, ctx.Err()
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
