package taskfile

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/textfile"
)

const (
	maxFileBytes = 64 << 20
	// maxExpandedBytes bounds what defaults and YAML aliases can expand to. Each value counts for 16 bytes and its text.
	maxExpandedBytes = 512 << 20
	nullTag          = "!!null"
	mergeKey         = "<<"
)

// Read returns the unfinished tasks of a file, whose name begins each error. A
// document is a task, a list of tasks, or a mapping with "tasks" and optional
// "defaults". Keys ignore letter case, '-' and '_', and the API's JSON form of a
// request is a valid task.
func Read(source io.Reader, name string, now time.Time) ([]*Task, error) {
	reader := &fileReader{name: name, now: now, fieldByKey: map[string]Field{}}
	for _, field := range Fields() {
		for _, key := range append(field.Aliases, field.Name) {
			reader.fieldByKey[normalizeKey(key)] = field
		}
	}
	if err := reader.read(source); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return reader.tasks, nil
}

type fileReader struct {
	name          string
	now           time.Time
	fieldByKey    map[string]Field
	tasks         []*Task
	expandedBytes int
}

func normalizeKey(key string) string {
	return strings.ToLower(strings.Map(func(character rune) rune {
		if strings.ContainsRune("-_ ", character) {
			return -1
		}
		return character
	}, key))
}

func newNodeError(node *yaml.Node, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", node.Line, fmt.Errorf(format, arguments...))
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == nullTag }

// listItems treats anything but a sequence as a sequence of one item.
func listItems(node *yaml.Node) []*yaml.Node {
	node = resolveAlias(node)
	if node.Kind == yaml.SequenceNode {
		return node.Content
	} else if isNull(node) {
		return nil
	}
	return []*yaml.Node{node}
}

func (r *fileReader) read(source io.Reader) error {
	content, err := io.ReadAll(io.LimitReader(textfile.NewReader(source), maxFileBytes+1))
	switch {
	case err != nil:
		return err
	case len(content) > maxFileBytes:
		return fmt.Errorf("the file is larger than %d bytes", maxFileBytes)
	case !utf8.Valid(content):
		return errors.New("the file is not valid UTF-8: save it with that encoding")
	}
	documents, err := parseDocuments(content)
	if err != nil {
		return err
	}
	for _, document := range documents {
		if err := r.readDocument(document); err != nil {
			return err
		}
	}
	if len(r.tasks) == 0 {
		return errors.New("the file defines no task")
	}
	return nil
}

func (r *fileReader) readDocument(document *yaml.Node) error {
	var defaults, tasks, otherKey *yaml.Node
	if document.Kind == yaml.MappingNode {
		err := r.visitEntries(document, 0, normalizeKey, func(key, value *yaml.Node) error {
			switch normalizeKey(key.Value) {
			case "defaults":
				defaults = value
			case "tasks":
				tasks = value
			default:
				otherKey = key
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if tasks == nil {
		defaults, tasks = nil, document
	} else if otherKey != nil {
		return newNodeError(otherKey, `%q is beside "tasks": put it under "defaults"`, otherKey.Value)
	}
	for _, node := range listItems(tasks) {
		if isNull(resolveAlias(node)) {
			return newNodeError(node, "the list has an empty item: delete it, or write {} for a task with only the defaults")
		}
		task := NewTask(r.now)
		task.Origin = fmt.Sprintf("%s: line %d", r.name, node.Line)
		if defaults != nil {
			if err := r.applyMapping(task, defaults, 0, map[string]int{}); err != nil {
				return err
			}
		}
		if err := r.applyMapping(task, node, 0, map[string]int{}); err != nil {
			return err
		}
		r.tasks = append(r.tasks, task)
	}
	return nil
}

func (r *fileReader) countExpansion(node *yaml.Node, depth int) error {
	r.expandedBytes += 16 + len(node.Value)
	if r.expandedBytes > maxExpandedBytes {
		return newNodeError(node, "the tasks expand to more than %d bytes", maxExpandedBytes)
	}
	if depth > maxDepth {
		return newNodeError(node, "values are nested more than %d deep", maxDepth)
	}
	return nil
}

// visitEntries visits a mapping's entries, and then those that it merges and
// does not override. It refuses two keys of one mapping that are equal under canonicalize.
func (r *fileReader) visitEntries(mapping *yaml.Node, depth int, canonicalize func(string) string, visit func(key, value *yaml.Node) error) error {
	mapping = resolveAlias(mapping)
	if err := r.countExpansion(mapping, depth); err != nil || isNull(mapping) {
		return err
	}
	if mapping.Kind != yaml.MappingNode {
		return newNodeError(mapping, "expected a mapping of keys to values")
	}
	var merged []*yaml.Node
	lineByKey := map[string]int{}
	for i := 0; i+1 < len(mapping.Content); i += 2 {
		key, value := resolveAlias(mapping.Content[i]), resolveAlias(mapping.Content[i+1])
		if err := r.countExpansion(key, depth); err != nil {
			return err
		}
		if firstLine, ok := lineByKey[canonicalize(key.Value)]; ok {
			return newNodeError(key, "%q is already set on line %d", key.Value, firstLine)
		}
		lineByKey[canonicalize(key.Value)] = key.Line
		if key.Value == mergeKey {
			merged = listItems(value)
		} else if err := visit(key, value); err != nil {
			return err
		}
	}
	for _, source := range merged {
		err := r.visitEntries(source, depth+1, canonicalize, func(key, value *yaml.Node) error {
			if _, isOverridden := lineByKey[canonicalize(key.Value)]; isOverridden {
				return nil
			}
			lineByKey[canonicalize(key.Value)] = key.Line
			return visit(key, value)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// getFieldKey maps all spellings of a field to one.
func (r *fileReader) getFieldKey(key string) string {
	if field, ok := r.fieldByKey[normalizeKey(key)]; ok {
		return field.Name
	}
	return normalizeKey(key)
}

// applyMapping sets the fields of a task. lineByField spans the mappings that the API's form nests.
func (r *fileReader) applyMapping(task *Task, mapping *yaml.Node, depth int, lineByField map[string]int) error {
	return r.visitEntries(mapping, depth, r.getFieldKey, func(key, value *yaml.Node) error {
		name := r.getFieldKey(key.Value)
		if firstLine, ok := lineByField[name]; ok {
			return newNodeError(key, "%q is already set on line %d", key.Value, firstLine)
		}
		lineByField[name] = key.Line
		if name == "synthetic" && (value.Kind == yaml.MappingNode || isNull(value)) {
			task.isSynthetic = true
		} else if name != "spec" && name != "exec" {
			return r.applyField(task, name, key, value, depth > 0)
		}
		return r.applyMapping(task, value, depth+1, lineByField)
	})
}

func (r *fileReader) applyField(task *Task, name string, key, value *yaml.Node, isInSpec bool) error {
	field, isField := r.fieldByKey[normalizeKey(name)]
	switch {
	case !isField && name != "command":
		return newNodeError(key, "unknown field %q: expected %s", key.Value, listFieldNames())
	case isNull(value):
		return nil
	case name == "input":
		return r.applyInputs(task, value)
	case name == "array" && value.Kind == yaml.MappingNode:
		return r.applyArrayElement(task, value, isInSpec)
	}
	readValues := r.readScalars
	if field.Kind == Map && value.Kind == yaml.MappingNode {
		readValues = r.readPairs
	}
	values, err := readValues(value)
	switch {
	case err != nil:
		return err
	case name == "command" && value.Kind == yaml.ScalarNode:
		task.SetCommand([]string{"/bin/sh", "-c", value.Value})
	case name == "command":
		task.SetCommand(values)
	default:
		if err := task.Set(field, values...); err != nil {
			return newNodeError(value, "%s: %w", key.Value, err)
		}
	}
	return nil
}

func listFieldNames() string {
	names := []string{"command"}
	for _, field := range Fields() {
		names = append(names, field.Name)
	}
	return strings.Join(names, ", ")
}

// readScalar returns a value's text as typed, so YAML's implicit types cannot change "no" or "1.10".
func (r *fileReader) readScalar(node *yaml.Node) (string, error) {
	node = resolveAlias(node)
	if node.Kind != yaml.ScalarNode {
		return "", newNodeError(node, "expected a plain value, not a list or a mapping")
	}
	if isNull(node) {
		return "", newNodeError(node, "the list has an empty or null item: delete it, or put it in quotes")
	}
	return node.Value, r.countExpansion(node, 0)
}

// readOptionalScalar is readScalar for the value of a key, where null stands for "".
func (r *fileReader) readOptionalScalar(node *yaml.Node) (string, error) {
	if isNull(node) {
		return "", nil
	}
	return r.readScalar(node)
}

func (r *fileReader) readScalars(node *yaml.Node) ([]string, error) {
	var values []string
	for _, item := range listItems(node) {
		value, err := r.readScalar(item)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func (r *fileReader) readPairs(mapping *yaml.Node) (pairs []string, err error) {
	err = r.visitEntries(mapping, 0, strings.Clone, func(key, value *yaml.Node) error {
		if strings.Contains(key.Value, "=") {
			return newNodeError(key, "the key %q contains '='", key.Value)
		}
		if mapping.Style&yaml.FlowStyle != 0 && isNull(value) && value.Value == "" {
			return newNodeError(key, "the key %q has no value: put a space after its colon, and quotes around a value with a comma", key.Value)
		}
		text, err := r.readOptionalScalar(value)
		pairs = append(pairs, key.Value+"="+text)
		return err
	})
	return pairs, err
}

// applyInputs accepts each input as in the flag, or as the API's mapping of artifact or task, and path.
func (r *fileReader) applyInputs(task *Task, node *yaml.Node) error {
	var inputs []*umbrav1.Input
	for _, item := range listItems(node) {
		input := &umbrav1.Input{}
		var err error
		if resolveAlias(item).Kind == yaml.MappingNode {
			err = r.visitEntries(item, 0, normalizeKey, func(key, value *yaml.Node) (err error) {
				target := map[string]*string{"artifact": &input.Artifact, "task": &input.Task, "path": &input.Path}[normalizeKey(key.Value)]
				if target == nil {
					return newNodeError(key, "unknown field %q: expected artifact, task or path", key.Value)
				}
				*target, err = r.readOptionalScalar(value)
				return err
			})
		} else {
			var text string
			text, err = r.readScalar(item)
			input = parseInput(text)
		}
		if err != nil {
			return err
		}
		if input.Artifact != "" && input.Task != "" {
			return newNodeError(item, "the input has both an artifact and a task: list them separately")
		}
		inputs = append(inputs, input)
	}
	task.Spec.Inputs = inputs
	return nil
}
