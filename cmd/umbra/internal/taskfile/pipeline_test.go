package taskfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func expandFile(tasksYAML string) ([]*Task, error) {
	tasks, err := Read(strings.NewReader("defaults: {power: 1, duration: 1s, deadline: 1h, command: job}\ntasks:\n"+tasksYAML), "file", time.Now())
	for _, task := range tasks {
		if err == nil {
			err = task.Finish()
		}
	}
	if err != nil {
		return nil, err
	}
	return ExpandArrays(tasks)
}

func TestArraysExpandWithTheirReferencesAndAPrefix(t *testing.T) {
	tasks := require.Value(expandFile(`
- {id: tile, array: 2}
- {id: element, array: {index: 4, size: 9}}
- {id: mosaic, group: tile, dependsOn: [tile, earlier], inputs: [scene, {task: tile, path: tiles}], input-task: [element]}`))
	AddPrefix(tasks, "r/")
	var actual []string
	for _, task := range tasks {
		line := fmt.Sprintf("%s %q %d/%d %v", task.RequestID, task.Spec.Group, task.Spec.Array.GetIndex(), task.Spec.Array.GetSize(), task.Spec.DependsOn)
		for _, input := range task.Spec.Inputs {
			line += " " + input.Artifact + input.Task + "=" + input.Path
		}
		actual = append(actual, line)
	}
	expected := []string{
		`r/tile-0 "r/tile" 0/2 []`, `r/tile-1 "r/tile" 1/2 []`, `r/element "" 4/9 []`,
		`r/mosaic "r/tile" 0/0 [r/tile-0 r/tile-1 earlier] scene= r/tile-0=tiles/tile-0 r/tile-1=tiles/tile-1 r/element=element`,
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("tasks = %q, expected %q", actual, expected)
	}
}

func TestOversizedArraysAreRefused(t *testing.T) {
	for file, expected := range map[string]string{
		"- {array: 0}":      "between 1 and",
		"- {array: 200001}": "between 1 and",
		"- {id: a, array: 5000}\n- {array: 5000, depends-on: a}": "expand to more than",
	} {
		if _, err := expandFile(file); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected %q", file, err, expected)
		}
	}
}

func TestAmbiguousArraysAreRefused(t *testing.T) {
	for file, expected := range map[string]string{
		"- {array: {size: 3}}":             `write "array: 3"`,
		"- {id: a, array: 2}\n- {id: a}":   `line 4: the ID "a" is also`,
		"- {id: a, array: 2}\n- {id: a-1}": `line 4: the ID "a-1" is also that of index 1`,
	} {
		if _, err := expandFile(file); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected %q", file, err, expected)
		}
	}
	if tasks := require.Value(expandFile("- {spec: {array: {size: 3}}}")); len(tasks) != 1 || tasks[0].Spec.Array.Size != 3 {
		t.Errorf("tasks = %v, expected the first of 3, as the API writes it", tasks)
	}
}
