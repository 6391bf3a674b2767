package taskfile

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"go.yaml.in/yaml/v4"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

const (
	maxArraySize = 200_000
	// maxExpandedCount bounds the tasks, and the references among them, that arrays expand to.
	maxExpandedCount = 2_000_000
)

func setArraySize(task *Task, values []string) error {
	size, err := parseCount(values[0])
	if err == nil && (size == 0 || size > maxArraySize) {
		err = fmt.Errorf("%d is not between 1 and %d", size, maxArraySize)
	}
	task.arraySize = uint32(size)
	return err
}

func setTaskInputs(task *Task, values []string) error {
	task.taskInputs = nil
	for _, value := range values {
		requestID, inputPath, _ := strings.Cut(value, "=")
		task.taskInputs = append(task.taskInputs, &umbrav1.Input{Task: requestID, Path: inputPath})
	}
	return nil
}

// applyArrayElement reads the API's form of one task of an array. The API omits an index of 0, but outside its "spec" that reads like a whole array.
func (r *fileReader) applyArrayElement(task *Task, mapping *yaml.Node, isInSpec bool) error {
	task.Spec.Array = &umbrav1.ArrayElement{}
	hasIndex := isInSpec
	err := r.visitEntries(mapping, 0, normalizeKey, func(key, value *yaml.Node) error {
		target := map[string]*uint32{"index": &task.Spec.Array.Index, "size": &task.Spec.Array.Size}[normalizeKey(key.Value)]
		count, err := parseCount(value.Value)
		if target == nil || err != nil {
			return newNodeError(key, "expected index or size with a whole number")
		}
		*target, hasIndex = uint32(count), hasIndex || target == &task.Spec.Array.Index
		return nil
	})
	if err == nil && !hasIndex {
		return newNodeError(mapping, `array has no index: write "array: %d" for all its tasks, or add "index: 0" for the first alone`, task.Spec.Array.Size)
	}
	return err
}

// ExpandArrays replaces each array among tasks, which are finished, by its tasks, and each reference to one by references to all of them.
func ExpandArrays(tasks []*Task) ([]*Task, error) {
	sizes, plainTasks := map[string]uint32{}, map[string]*Task{}
	for _, task := range tasks {
		if size, isRepeated := sizes[task.RequestID]; isRepeated && size != task.arraySize {
			return nil, fmt.Errorf("%s: the ID %q is also that of an earlier task or array", task.Origin, task.RequestID)
		}
		sizes[task.RequestID] = task.arraySize
		if task.arraySize == 0 && task.Spec.Array == nil {
			plainTasks[task.RequestID] = task
		}
	}
	var expanded []*Task
	totalCount := 0
	for _, task := range tasks {
		for _, input := range task.taskInputs {
			text := input.Task + "=" + input.Path
			if _, isID := sizes[text]; isID {
				return nil, fmt.Errorf("%s: input-task %q is both an ID and ID=PATH: list it under inputs as {task: ID, path: PATH}", task.Origin, text)
			}
		}
		referenceCount := 0
		for _, requestID := range task.Spec.DependsOn {
			referenceCount += max(1, int(sizes[requestID]))
		}
		for _, input := range task.Spec.Inputs {
			referenceCount += max(1, int(sizes[input.Task]))
		}
		totalCount += max(1, int(task.arraySize)) * (1 + referenceCount)
		if totalCount > maxExpandedCount {
			return nil, errors.New("the arrays expand to more than 2,000,000 tasks, dependencies and inputs")
		}
		expandReferences(task.Spec, sizes)
		if task.arraySize == 0 {
			expanded = append(expanded, task)
		}
		array := &umbrav1.SubmitTaskArrayRequest{RequestId: task.RequestID, Spec: task.Spec, Size: task.arraySize}
		for index := range task.arraySize {
			element, request := *task, client.MakeArrayElement(array, index)
			if rival := plainTasks[request.RequestId]; rival != nil {
				return nil, fmt.Errorf("%s: the ID %q is also that of index %d of the array %q", rival.Origin, rival.RequestID, index, task.RequestID)
			}
			element.RequestID, element.Spec = request.RequestId, request.Spec
			expanded = append(expanded, &element)
		}
	}
	return expanded, nil
}

// expandReferences takes the size of each array by its ID. The path of an array as an input is the directory of its tasks' outputs.
func expandReferences(spec *umbrav1.TaskSpec, sizes map[string]uint32) {
	dependsOn, inputs := spec.DependsOn, spec.Inputs
	spec.DependsOn, spec.Inputs = nil, nil
	for _, requestID := range dependsOn {
		if sizes[requestID] == 0 {
			spec.DependsOn = append(spec.DependsOn, requestID)
		}
		for index := range sizes[requestID] {
			spec.DependsOn = append(spec.DependsOn, client.FormatArrayID(requestID, index))
		}
	}
	for _, input := range inputs {
		if sizes[input.Task] == 0 {
			spec.Inputs = append(spec.Inputs, input)
		}
		for index := range sizes[input.Task] {
			element := &umbrav1.Input{Task: client.FormatArrayID(input.Task, index)}
			if input.Path != "" {
				element.Path = path.Join(input.Path, element.Task)
			}
			spec.Inputs = append(spec.Inputs, element)
		}
	}
}

// AddPrefix renames tasks, which are expanded, with their groups and their references to each other. Their inputs keep their paths.
func AddPrefix(tasks []*Task, prefix string) {
	requests := make([]*umbrav1.SubmitTaskRequest, len(tasks))
	for index, task := range tasks {
		requests[index] = &umbrav1.SubmitTaskRequest{RequestId: task.RequestID, Spec: task.Spec}
		task.RequestID = prefix + task.RequestID
	}
	client.AddPrefix(requests, prefix)
}

// ListArrays returns the tasks of each array among tasks, which are from ExpandArrays.
func ListArrays(tasks []*Task) (arrays [][]*Task) {
	for index, task := range tasks {
		if task.arraySize > 0 && task.Spec.Array.Index == 0 {
			arrays = append(arrays, tasks[index:index+int(task.arraySize)])
		}
	}
	return arrays
}
