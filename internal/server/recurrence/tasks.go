package recurrence

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
)

const (
	maxTaskCount = 10_000
	// maxRunSuffixBytes bounds what the ID of a run adds to the name of its schedule.
	maxRunSuffixBytes = 48

	scheduleLabel, runLabel, artifactLabel = "schedule", "run", "artifact"
	timeVariable, artifactVariable         = "SCHEDULE_TIME", "SCHEDULE_ARTIFACT"
)

// buildRequests returns the submissions of run. They depend on nothing else, so every attempt with the same start repeats them exactly.
func buildRequests(key tenantstore.Key, tasks []*umbrav1.ScheduledTask, run *umbrav1.ScheduleRun) []*umbrav1.SubmitTaskRequest {
	requests := make([]*umbrav1.SubmitTaskRequest, len(tasks))
	labels := map[string]string{scheduleLabel: key.Name, runLabel: run.Id}
	variables := map[string]string{timeVariable: run.OccurredAt.AsTime().Format(time.RFC3339)}
	if run.Artifact != "" {
		labels[artifactLabel], variables[artifactVariable] = run.Artifact, run.Artifact
	}
	for index, task := range tasks {
		spec := proto.CloneOf(task.Spec)
		spec.Deadline = timestamppb.New(run.StartedAt.AsTime().Add(task.Deadline.AsDuration()))
		if task.EarliestStart != nil {
			spec.EarliestStart = timestamppb.New(run.StartedAt.AsTime().Add(task.EarliestStart.AsDuration()))
		}
		spec.Labels = mergeMaps(spec.Labels, labels)
		if exec := spec.GetExec(); exec != nil {
			exec.Env = mergeMaps(exec.Env, variables)
		}
		for _, input := range spec.Inputs {
			if input.Artifact == client.TriggeringArtifact {
				input.Artifact = run.Artifact
			}
		}
		requests[index] = &umbrav1.SubmitTaskRequest{Tenant: key.Tenant, RequestId: task.RequestId, Spec: spec}
	}
	client.AddPrefix(requests, run.Id+"-")
	return requests
}

func mergeMaps(base, overrides map[string]string) map[string]string {
	merged := map[string]string{}
	maps.Copy(merged, base)
	maps.Copy(merged, overrides)
	return merged
}

// buildBody validates the tasks of schedule, and puts each after its dependencies.
func buildBody(key tenantstore.Key, schedule *umbrav1.Schedule) (*serverpb.ScheduleBody, error) {
	var checker convert.Checker
	if len(schedule.Tasks) == 0 || len(schedule.Tasks) > maxTaskCount {
		checker.Fail("schedule.tasks", "has %d tasks, expected 1 to %d", len(schedule.Tasks), maxTaskCount)
	}
	groups := map[string]string{}
	for _, task := range schedule.Tasks {
		checker.CheckIdentifier("schedule.tasks.request_id", task.RequestId)
		if _, isRepeated := groups[task.RequestId]; isRepeated {
			checker.Fail("schedule.tasks", "has the request_id %q twice", task.RequestId)
		}
		groups[task.RequestId] = task.Spec.GetGroup()
		checker.ConvertDuration("schedule.tasks.earliest_start", task.EarliestStart, convert.MaxDuration)
		if checker.ConvertDuration("schedule.tasks.deadline", task.Deadline, convert.MaxDuration) == 0 || task.Spec == nil || task.Spec.Deadline != nil || task.Spec.EarliestStart != nil {
			checker.Fail("schedule.tasks", "needs a spec and a deadline for %q, with times that count from the start of a run and not in the spec", task.RequestId)
		}
	}
	for _, task := range schedule.Tasks {
		checkReferences(&checker, task, groups, len(schedule.Trigger.ArtifactLabels) > 0)
	}
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	longestRun := &umbrav1.ScheduleRun{Id: key.Name + strings.Repeat("0", maxRunSuffixBytes), StartedAt: &timestamppb.Timestamp{Seconds: 1}, Artifact: client.TriggeringArtifact}
	requests := buildRequests(key, schedule.Tasks, longestRun)
	for index, request := range requests {
		checker.CheckIdentifier("request_id, with the ID of a run,", request.RequestId)
		if _, err := convert.ToLedgerSpec(request.Spec); cmp.Or(checker.Err(), err) != nil {
			failure := status.Convert(cmp.Or(checker.Err(), err))
			return nil, status.Errorf(failure.Code(), "task %q: %s", schedule.Tasks[index].RequestId, failure.Message())
		}
		request.RequestId, request.Spec = schedule.Tasks[index].RequestId, schedule.Tasks[index].Spec
	}
	independent, dependent, err := client.OrderRequests(requests)
	body := &serverpb.ScheduleBody{}
	for _, index := range slices.Concat(independent, dependent) {
		body.Tasks = append(body.Tasks, schedule.Tasks[index])
	}
	return body, err
}

// checkReferences takes the group of each task of the schedule.
func checkReferences(checker *convert.Checker, task *umbrav1.ScheduledTask, groups map[string]string, hasArtifactTrigger bool) {
	dependencies := slices.Clone(task.Spec.GetDependsOn())
	for _, input := range task.Spec.GetInputs() {
		if input.Task != "" {
			dependencies = append(dependencies, input.Task)
		} else if input.Artifact == client.TriggeringArtifact && !hasArtifactTrigger {
			checker.Fail("schedule.tasks", "has the input %s in %q, which requires trigger.artifact_labels", input.Artifact, task.RequestId)
		}
	}
	for _, requestID := range dependencies {
		if group, isFound := groups[requestID]; !isFound || group != task.Spec.Group {
			checker.Fail("schedule.tasks", "has %q depend on %.100q, which is not a task of the schedule in the same group", task.RequestId, requestID)
		}
	}
}

// listArtifacts returns the artifacts that tasks name, in ascending order.
func listArtifacts(tasks []*umbrav1.ScheduledTask) []string {
	isNamed := map[string]bool{}
	for _, task := range tasks {
		isNamed[task.Spec.Image] = true
		for _, input := range task.Spec.Inputs {
			if input.Artifact != client.TriggeringArtifact {
				isNamed[input.Artifact] = true
			}
		}
	}
	delete(isNamed, "")
	return slices.Sorted(maps.Keys(isNamed))
}
