package taskfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

var testTime = time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)

const (
	sampleYAML = `id: mosaic-17
power: 120W
min_power: 60 W
heat: 0.11kW
duration: 10m
max-duration: 1h
deadline: 6h
earliest-start: 2027-01-07 13:00 UTC
priority: Batch
state: 20MB
memory: 1GiB
checkpoint-interval: 1m
max-attempts: 3
forbid-suspension: yes
platforms: p0, p1
cells: [p0-c1]
labels: {region: no, version: 1.10}
inputs: [scene=scene.tif]
outputs: tiles
command: [tile, --size, 256]
env:
  TITLE: 😀
`
	sampleJSON = `{"requestId": "mosaic-17", "spec": {
	"powerWatts": 120, "minPowerWatts": 60, "heatWatts": 110, "duration": "600s", "maxDuration": "3600s",
	"deadline": "2027-01-07T18:00:00Z", "earliestStart": "2027-01-07T13:00:00Z", "priority": "PRIORITY_BATCH",
	"stateBytes": "20000000", "memoryBytes": 1073741824, "checkpointInterval": "60s", "maxAttempts": 3, "forbidSuspension": true,
	"platforms": ["p0", "p1"], "cells": ["p0-c1"], "labels": {"region": "no", "version": "1.10"},
	"inputs": [{"artifact": "scene", "path": "scene.tif"}], "outputPaths": ["tiles"],
	"exec": {"command": ["tile", "--size", "256"], "env": {"TITLE": "\ud83d\ude00"}}}}
`
)

func readRequests(text string) ([]*umbrav1.SubmitTaskRequest, error) {
	tasks, err := Read(strings.NewReader(text), "tasks.yaml", testTime)
	var requests []*umbrav1.SubmitTaskRequest
	for _, task := range tasks {
		if err := task.Finish(); err != nil {
			return nil, err
		}
		requests = append(requests, &umbrav1.SubmitTaskRequest{RequestId: task.RequestID, Spec: task.Spec})
	}
	return requests, err
}

func checkRequests(t *testing.T, text string, expectedJSON ...string) {
	t.Helper()
	expected := make([]*umbrav1.SubmitTaskRequest, len(expectedJSON))
	for i := range expected {
		expected[i] = &umbrav1.SubmitTaskRequest{}
		if err := protojson.Unmarshal([]byte(expectedJSON[i]), expected[i]); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := readRequests(text)
	if diff := cmp.Diff(expected, actual, protocmp.Transform()); err != nil || diff != "" {
		t.Errorf("reading %q: error %v, requests (-expected +actual):\n%s", text, err, diff)
	}
}

func TestEveryFormGivesTheRequestOfTheAPI(t *testing.T) {
	for _, text := range []string{sampleYAML, sampleJSON, "\ufeff" + strings.ReplaceAll(sampleYAML, "\n", "\r\n"), "# comment\n---\n" + sampleYAML + "---\n"} {
		checkRequests(t, text, sampleJSON)
	}
}

func TestEveryFormOfManyTasks(t *testing.T) {
	formatRequest := func(id string, watts int) string {
		return fmt.Sprintf(`{"requestId":%q,"spec":{"powerWatts":%d,"duration":"1s","deadline":"2027-01-07T13:00:00Z","synthetic":{}}}`, id, watts)
	}
	first, second := formatRequest("a", 10), formatRequest("b", 20)
	const shared = "power: 10, duration: 1s, deadline: 1h, synthetic: true"
	for _, text := range []string{
		first + "\n" + second,
		"[" + first + "," + second + "]",
		"[" + first + "," + second + ",]",
		first + "\n---\n" + second,
		"defaults: {" + shared + "}\ntasks:\n- id: a\n- {id: b, Power Watts: 20}",
		"- &base {id: a, " + shared + "}\n- {id: b, powerWatts: 20, <<: *base}",
	} {
		checkRequests(t, text, first, second)
	}
}

func TestCommandAsTextRunsInAShell(t *testing.T) {
	checkRequests(t, "{id: a, power: 1, duration: 1s, deadline: 1h, command: echo hi > out}",
		`{"requestId":"a","spec":{"powerWatts":1,"duration":"1s","deadline":"2027-01-07T13:00:00Z","exec":{"command":["/bin/sh","-c","echo hi > out"]}}}`)
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"# nothing":                        "tasks.yaml: the file defines no task",
		"id: a\npowr: 5":                   `line 2: unknown field "powr"`,
		"id: a\npower: 1,5kW":              `line 2: power: "1,5kW" is ambiguous`,
		"duration: 90":                     "a duration with a unit",
		"deadline: 2027-01-07 18:00":       "has no time zone",
		"power: [1, 2]":                    "expected a single value",
		"power: 1\npower_watts: 2":         `line 2: "power_watts" is already set on line 1`,
		"power: 1\nspec: {power: 2}":       `line 2: "power" is already set on line 1`,
		"power: 1\ntasks: []":              `line 1: "power" is beside "tasks"`,
		"{\"id\": \"a\"}\n{\"power\": 5W}": "line 2: invalid character",
		"env:\n\tA: b":                     "line 2 has a tab",
		"id: a\npower:\u00a01\nstate: 2":   "line 2 has a tab or a no-break space",
		"just text":                        "line 1: expected a mapping",
		"id: \xe9":                         "not valid UTF-8",
		"&a {<<: *a}":                      "nested more than 16 deep",
		"{power: 1, synthetic: true}":      "missing deadline, duration",
		sampleYAML + "synthetic: {}":       "a synthetic task takes neither a command nor env",
	} {
		if _, err := readRequests(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("reading %q: error = %v, expected %q", text, err, expected)
		}
	}
}

func TestAliasExpansionIsBounded(t *testing.T) {
	text := "- &a {labels: {key: " + strings.Repeat("x", 1<<20) + "}}\n" + strings.Repeat("- *a\n", 1000)
	if _, err := Read(strings.NewReader(text), "tasks.yaml", testTime); err == nil || !strings.Contains(err.Error(), "expand to more than") {
		t.Errorf("error = %v, expected the expansion limit", err)
	}
}

func TestRetrySpecReplacesOnlyRelativeTimes(t *testing.T) {
	readAt := func(text string, now time.Time) *Task {
		tasks, err := Read(strings.NewReader(text), "tasks.yaml", now)
		if err != nil {
			t.Fatal(err)
		}
		return tasks[0]
	}
	first, later := readAt(sampleYAML, testTime), testTime.Add(time.Minute)
	if !proto.Equal(readAt(sampleYAML, later).GetRetrySpec(first.Spec), first.Spec) {
		t.Error("the same file gave a different retry spec")
	}
	if proto.Equal(readAt(strings.Replace(sampleYAML, "13:00", "14:00", 1), later).GetRetrySpec(first.Spec), first.Spec) {
		t.Error("a changed absolute time gave the same retry spec")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sampleYAML)
	f.Add(sampleJSON)
	f.Add("defaults: &d {power: 1, duration: 1s, deadline: 1h, synthetic: }\ntasks: [{<<: [*d]}]")
	f.Fuzz(func(t *testing.T, text string) {
		requests, _ := readRequests(text)
		for _, request := range requests {
			if _, err := proto.Marshal(request); err != nil || request.Spec.Driver == nil || request.RequestId == "" {
				t.Errorf("request %v is incomplete or cannot be encoded: %v", request, err)
			}
		}
	})
}
