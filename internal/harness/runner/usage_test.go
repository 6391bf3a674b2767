package runner

import (
	"fmt"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestRunPlaysPipelinesWithDataAndTrueUse(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(4, 1)
	cluster := clustertest.Start(t, shape)
	const dataBytes = 300_000
	newStage := func(requestID string, durationSeconds float64, input scenario.Input) *scenario.Submit {
		stage := newSubmit(0, requestID, 400, durationSeconds)
		stage.Group, stage.Inputs, stage.StateBytes, stage.ActualPowerWatts, stage.ActualDurationSeconds = "g", []scenario.Input{input}, dataBytes, 100, 2.5
		return stage
	}
	producer := newStage("producer", 60, scenario.Input{Artifact: "scene"})
	producer.OutputBytes = dataBytes
	events := []scenario.Event{&scenario.Ingest{Tenant: producer.Tenant, Artifact: "scene", SizeBytes: dataBytes}, producer}
	for index := range 4 {
		consumer := newStage(fmt.Sprint("consumer-", index), 0.5, scenario.Input{Task: "producer"})
		consumer.Platforms = []string{scenario.FormatPlatformName(index)}
		events = append(events, consumer)
	}
	oversized := newStage("oversized", 1, scenario.Input{Task: "wasted"})
	oversized.PowerWatts = 5000
	events = append(events, newStage("wasted", 1, scenario.Input{Artifact: "scene"}), oversized, &scenario.End{Header: atSecond(120)})

	result, _ := runScenario(t, Options{Shape: shape, ConfigPath: cluster.ConfigPath, EndsWhenIdle: true}, events)

	if len(result.Violations) > 0 || result.GoodputWattSeconds != 5*100*2.5 || result.CompletePipelines.Share != 0.5 {
		t.Errorf("violations = %v, goodput = %v Ws, complete pipelines = %+v, expected none, 1250 and 1 of 2", result.Violations, result.GoodputWattSeconds, result.CompletePipelines)
	}
	getTask := func(requestID string) *umbrav1.Task {
		response, err := cluster.Operator.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{Tenant: producer.Tenant, RequestId: requestID})
		if err != nil {
			t.Fatal(err)
		}
		return response.Task
	}
	outputs := getTask("producer").Checkpoint.GetNewOutputs()
	if !slices.ContainsFunc(outputs, func(output *umbrav1.Output) bool { return output.Name == "data" && output.SizeBytes == dataBytes }) {
		t.Errorf("outputs of the producer = %v, expected data with %d bytes", outputs, dataBytes)
	}
	// Two objects have three copies each, and one consumer has none on its cell.
	if result.BackplaneBytes < 5*dataBytes {
		t.Errorf("backplane bytes = %d, expected at least %d", result.BackplaneBytes, 5*dataBytes)
	}
}
