package taskfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestTextThatWouldBeMisreadIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"command\": [\"echo\",\n// the scene\n\"north\"]}": "line 2: \"// the scene",
		`{"command": ["echo", /*a*/"north"]}`:                 "JSON has no comments",
		"{\"command\": [\"seq\", 1\n2]}":                      "needs quotes and commas",
		"tasks:\n- id: kept\n- # id: removed":                 "line 3: the list has an empty item",
		"command: [echo, null]":                               "null item",
		`{"command": ["echo", null]}`:                         "null item",
		"id: a\r\ncommand: ! grep -q ERROR log":               "line 2: YAML drops a leading '!'",
		"{id: 画, command: &check ! grep ERROR}":               "leading '!'",
		"env:\n  PASSWORD: !abc123":                           "leading '!'",
		"# tile\n{\"command\": [\"seq\", 1 // last\n]}":       "JSON has no comments",
		"{command: [echo,\n// the scene\n\"north\"]}":         "JSON has no comments",
		"command: &check # negated\n  ! grep x y":             "leading '!'",
		"env: {A:1}":                             `the key "A:1" has no value`,
		"env: {BANDS: red,green}":                `the key "green" has no value`,
		"input: [{task: tile, artifact: scene}]": "both an artifact and a task",
		`id: ""`:                                 "the ID is empty",
		`platforms: ""`:                          "has no name",
	} {
		if _, err := Read(strings.NewReader(text), "file", testTime); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("reading %q: error = %v, expected %q", text, err, expected)
		}
	}
	if _, err := expandFile("- {id: lr}\n- {id: lr=0.1}\n- {input-task: [lr=0.1]}"); err == nil || !strings.Contains(err.Error(), "both an ID and ID=PATH") {
		t.Errorf("error = %v, expected the ambiguous input-task", err)
	}
}

func TestNullAndQuotedTagsAreReadAsInJSON(t *testing.T) {
	checkRequests(t, "id: !!str a\npower: 1\nduration: 1s\ndeadline: 1h\ncommand: |-\n  ! grep a!\nenv: {MASK: null, B: '!b'}\ninputs: [{artifact: scene, path: null}]",
		`{"requestId":"a","spec":{"powerWatts":1,"duration":"1s","deadline":"2027-01-07T13:00:00Z","inputs":[{"artifact":"scene"}],
		"exec":{"command":["/bin/sh","-c","! grep a!"],"env":{"MASK":"","B":"!b"}}}}`)
}

func TestArtifactFlagKeepsTaskInputs(t *testing.T) {
	task := require.Value(Read(strings.NewReader("input: [old, {task: tile}]"), "file", testTime))[0]
	field := Fields()[slices.IndexFunc(Fields(), func(field Field) bool { return field.Name == "input" })]
	require.NoError(t, task.Set(field, "scale"))
	if inputs := task.Spec.Inputs; len(inputs) != 2 || inputs[0].Task != "tile" || inputs[1].Artifact != "scale" {
		t.Errorf("inputs = %v, expected the task tile and the artifact scale", inputs)
	}
}

func TestWholeNumberMayHaveAFractionOrAnExponent(t *testing.T) {
	for _, number := range []string{"2", "2.0", "2e0", "0.2E+1"} {
		text := fmt.Sprintf(`[{"max-attempts": %[1]s, "array": %[1]s}, {"array": {"index": 1.0, "size": %[1]s}}]`, number)
		tasks := require.Value(Read(strings.NewReader(text), "file", testTime))
		if element := tasks[1].Spec.Array; tasks[0].Spec.MaxAttempts != 2 || tasks[0].arraySize != 2 || element.Index != 1 || element.Size != 2 {
			t.Errorf("reading %s: specs = %v and %v, expected each count to be 2", text, tasks[0].Spec, tasks[1].Spec)
		}
	}
	for _, number := range []string{"2.5", "-2.0", "2147483648.0", "NaN", "Inf", "2%"} {
		if _, err := Read(strings.NewReader("max-attempts: "+number), "file", testTime); err == nil || !strings.Contains(err.Error(), "not a whole number") {
			t.Errorf("reading %s: error = %v, expected a refusal", number, err)
		}
	}
}
