package evaluator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// client does for the tenants what their programs and the API server do around a submission.
type client struct {
	// finishedTasks holds the final records of the tasks with a group, by tenant and request ID.
	finishedTasks map[string]map[string]*ledgerpb.Task
	// uploads holds, for each artifact in transit, the submissions that wait for it, in order.
	uploads map[artifactKey][]*scenario.Submit
	// awaitedUploads maps each of those submissions to its artifact.
	awaitedUploads map[scenario.TaskKey]artifactKey
	// err is the first refusal that shows a mistake in the scenario.
	err error
}

type artifactKey struct{ tenant, name string }

func newClient() client {
	return client{
		finishedTasks: map[string]map[string]*ledgerpb.Task{}, uploads: map[artifactKey][]*scenario.Submit{}, awaitedUploads: map[scenario.TaskKey]artifactKey{},
	}
}

func (c *client) observeTask(task *ledgerpb.Task) {
	if ledger.IsFinished(task) && task.Spec.Pipeline != nil {
		if c.finishedTasks[task.Tenant] == nil {
			c.finishedTasks[task.Tenant] = map[string]*ledgerpb.Task{}
		}
		c.finishedTasks[task.Tenant][task.RequestId] = task
	}
}

// findAwaitedUpload returns an artifact in transit that submit, or one of its dependencies, has as an input.
func (c *client) findAwaitedUpload(submit *scenario.Submit) (artifactKey, bool) {
	for _, input := range submit.Inputs {
		key := artifactKey{submit.Tenant, input.Artifact}
		if _, isInTransit := c.uploads[key]; isInTransit {
			return key, true
		}
	}
	for _, requestID := range submit.ListDependencies() {
		if key, isWaiting := c.awaitedUploads[scenario.TaskKey{Tenant: submit.Tenant, RequestID: requestID}]; isWaiting {
			return key, true
		}
	}
	return artifactKey{}, false
}

// submitTask pins the task's artifacts and submits it, once they are complete. Its deadline does not move.
func (r *run) submitTask(submit *scenario.Submit) {
	c := &r.client
	if key, mustWait := c.findAwaitedUpload(submit); mustWait {
		c.uploads[key], c.awaitedUploads[submit.TaskKey] = append(c.uploads[key], submit), key
		return
	}
	delete(c.awaitedUploads, submit.TaskKey)
	spec := convertSpec(submit)
	for _, input := range spec.Inputs {
		if input.Artifact != "" {
			pinned := r.changeArtifact(artifactKey{submit.Tenant, input.Artifact}, &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_PinUntil{PinUntil: spec.Deadline}})
			r.checkResult(submit, pinned)
			input.SizeBytes, input.Digest = pinned.Object.GetReservedBytes(), pinned.Object.GetDigest()
		}
	}
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{Tenant: submit.Tenant, RequestId: submit.RequestID, Spec: spec}}}
	var result *ledgerpb.Result
	r.tickCount = 0 // Each submission of a burst may need a tick.
	r.callPlanner(func() { result = r.planner.ExecuteWithFinished(r.now, command, c.finishedTasks[submit.Tenant]) })
	r.checkResult(submit, result)
}

// checkResult ends the run if a submission names a task or an artifact that does not exist. A task with any other refusal is lost work.
func (r *run) checkResult(submit *scenario.Submit, result *ledgerpb.Result) {
	switch result.Refusal {
	case ledgerpb.Refusal_REFUSAL_NONE:
	case ledgerpb.Refusal_REFUSAL_NOT_FOUND, ledgerpb.Refusal_REFUSAL_UNKNOWN_DEPENDENCY:
		r.client.err = cmp.Or(r.client.err, fmt.Errorf("submit request_id %q at %g s: %s", submit.RequestID, submit.At, result.Message))
	default:
		r.statistics.quality.AddTask(describeWork(submit.TaskKey, convertSpec(submit)))
	}
}

// countUnsentTasks counts the tasks whose inputs are still in transit, so that their pipelines are incomplete.
func (r *run) countUnsentTasks() {
	compareKeys := func(a, b artifactKey) int {
		return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.name, b.name))
	}
	for _, key := range slices.SortedFunc(maps.Keys(r.client.uploads), compareKeys) {
		for _, submit := range r.client.uploads[key] {
			r.statistics.quality.AddTask(describeWork(submit.TaskKey, convertSpec(submit)))
		}
	}
}
