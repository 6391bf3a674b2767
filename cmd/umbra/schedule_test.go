package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
)

func TestArtifactsTriggerPipelineOnTwoShards(t *testing.T) {
	shape := devcluster.NewShape(4, 1)
	shape.ShardCount = 2
	startClusterForPrograms(t, shape)
	upload := func(name, flags string) {
		expectCommand(t, "artifact upload "+flags+" "+writeTestFile(t, name, "content of "+name+"\n"), 0)
	}
	pipelinePath := writeTestFile(t, "pipeline.yaml", `
- {id: print, group: g, power: 50W, duration: 1m, deadline: 1h, input-task: join, command: [cat, /umbra/inputs/join/joined]}
- id: join
  group: g
  power: 50W
  duration: 1m
  deadline: 1h
  input: [$artifact=scene, model]
  output: joined
  command: [sh, -c, '(echo $SCHEDULE_ARTIFACT; cat /umbra/inputs/scene /umbra/inputs/model) > joined']
`)
	expectCommand(t, "schedule create process --on-artifact kind=raw "+pipelinePath, exitUsage, `"model" does not exist`)
	upload("model", "")
	upload("earlier", "--label kind=raw")
	for range 2 {
		expectCommand(t, "schedule create process --on-artifact kind=raw "+pipelinePath, 0, "each artifact with kind=raw")
	}

	upload("other", "--label kind=cooked")
	for _, index := range []int{0, 1, 2, 3, 0} {
		upload(fmt.Sprint("scene", index), "--label kind=raw --label band=red")
	}

	waitForCommandText(t, "schedule get process", "4 submitted")
	for index := range 4 {
		listing := expectCommand(t, fmt.Sprint("task list --label artifact=scene", index), 0, "-print")
		requestID := listing[strings.LastIndex(listing[:strings.Index(listing, "-print")], "process-") : strings.Index(listing, "-print")+len("-print")]
		expectCommand(t, "task logs --follow "+requestID, 0, fmt.Sprintf("scene%[1]d content of scene%[1]d content of model", index))
	}
	expectCommand(t, "schedule list", 0, "kind=raw - 4 0 submitted")
	expectCommand(t, "artifact upload --label kind=other "+writeTestFile(t, "scene0", "content of scene0\n"), exitFailure, "other labels")
	expectCommand(t, "artifact delete model", exitFailure, "of a schedule")
	expectCommand(t, "schedule delete process", 0)
	expectCommand(t, "artifact delete model", 0)

	const create = "schedule create tick --every 1h --power 5W --duration 1s "
	expectCommand(t, create+"--deadline 2099-01-01T00:00:00Z -- true", exitUsage, "write them as durations")
	expectCommand(t, create+"--deadline 1h -- true", 0, "@every 1h0m0s")
	expectCommand(t, create+"--deadline 1h -- false", exitFailure, "another definition")
	expectCommand(t, create+"--deadline 1h --replace --overlap skip -- false", 0, "Overlap: skip")

	expectCommand(t, "schedule create failing --on-artifact kind=bad --power 5W --duration 1s --deadline 1h -- false", 0)
	upload("bad", "--label kind=bad")
	waitForCommandText(t, "schedule list", " failed")
	expectCommand(t, "schedule get failing", 0, " failed")

	expectCommand(t, "cluster policy --webhook-origins https://Hooks.invalid:443", 0, "webhooks: https://hooks.invalid Retention")
	expectCommand(t, "webhook create alerts https://hooks.invalid:444/events", exitFailure, "not allowed")
	expectCommand(t, "webhook create alerts https://hooks.invalid/events --state running", exitUsage, "expected succeeded")
}
