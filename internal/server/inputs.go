package server

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// maxConcurrentPins is large enough for the pins of a batch to share a commit.
const maxConcurrentPins = 256

// artifactPin is the one pin of an artifact for a batch, and its result.
type artifactPin struct {
	until              int64
	artifact           *ledgerpb.Object
	submissionDeadline int64
	digest             string
	err                error
}

// pinInputs keeps the artifacts that submissions name until their deadlines. It fills in
// each input's size, by which the planner reserves storage and staging time, or else the submission's error.
func (s *dataRelay) pinInputs(ctx context.Context, submissions []*submission.Entry) {
	commands := make([]*ledgerpb.SubmitCommand, len(submissions))
	for index, entry := range submissions {
		commands[index] = entry.Command
	}
	pins := s.pinArtifacts(ctx, commands...)
	for _, entry := range submissions {
		entry.Err = applyPins(entry.Command, pins)
		if isMissingInput(entry.Err) {
			entry.Err = s.requireExistingTask(ctx, entry.Command, newInputError(entry.Err))
		}
	}
	s.setUnpackedBytes(ctx, submissions, pins)
}

// listArtifactInputs yields the inputs of spec that are not the outputs of a task, which its shard keeps.
func listArtifactInputs(spec *ledgerpb.Spec) iter.Seq[*ledgerpb.Input] {
	return func(yield func(*ledgerpb.Input) bool) {
		for _, input := range spec.Inputs {
			if input.Task == "" && !yield(input) {
				return
			}
		}
	}
}

// pinArtifacts pins each artifact of commands once, until the latest of their deadlines.
func (s *dataRelay) pinArtifacts(ctx context.Context, commands ...*ledgerpb.SubmitCommand) map[artifactName]*artifactPin {
	pins := map[artifactName]*artifactPin{}
	for _, submit := range commands {
		for input := range listArtifactInputs(submit.Spec) {
			name := artifactName{submit.Tenant, input.Artifact}
			pins[name] = cmp.Or(pins[name], &artifactPin{})
			pins[name].until = max(pins[name].until, submit.Spec.Deadline)
		}
	}
	s.commitPins(ctx, pins)
	return pins
}

// commitPins fills in the result of each of pins.
func (s *dataRelay) commitPins(ctx context.Context, pins map[artifactName]*artifactPin) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentPins)
	for name, pin := range pins {
		calls.Go(func() error {
			command := &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_PinUntil{PinUntil: pin.until}, LatestTime: s.submissions.GetLatestTime()}
			object, err := s.changeArtifact(ctx, &shardpb.ArtifactKey{Tenant: name.tenant, Name: name.name}, command, nil)
			pin.artifact, pin.err = object, err
			pin.submissionDeadline = object.GetSubmissionDeadline()
			pin.digest = object.GetDigest()
			return nil
		})
	}
	_ = calls.Wait() // Each pin holds its own error.
}

// applyPins fills in the inputs and the submission deadline of submit, and returns the first error of its pins.
func applyPins(submit *ledgerpb.SubmitCommand, pins map[artifactName]*artifactPin) (err error) {
	for input := range listArtifactInputs(submit.Spec) {
		pin := pins[artifactName{submit.Tenant, input.Artifact}]
		describeArtifact(input, pin.artifact)
		input.Digest = pin.digest
		err = cmp.Or(err, pin.err)
		submit.SubmissionDeadline = min(cmp.Or(submit.SubmissionDeadline, pin.submissionDeadline), pin.submissionDeadline)
	}
	return err
}

// describeArtifact fills in what input takes from its artifact, which may be nil.
func describeArtifact(input *ledgerpb.Input, artifact *ledgerpb.Object) {
	input.SizeBytes = artifact.GetReservedBytes()
	if artifact.GetIsDirectory() && input.Form == ledgerpb.InputForm_INPUT_FORM_AS_STORED {
		input.Form = ledgerpb.InputForm_INPUT_FORM_DIRECTORY
	}
}

// mayHaveOtherContent reports whether the content of artifact may differ from what input had at the submission of task.
func mayHaveOtherContent(task *ledgerpb.Task, input *ledgerpb.Input, artifact *ledgerpb.Object) bool {
	if input.Digest != "" {
		return input.Digest != artifact.Digest
	}
	// Two shards' clocks set these times. So they count only if the artifact can have been deleted, or lost by a restore.
	return artifact.CreatedAt > task.SubmittedAt && (task.FinishedAt != 0 || replication.FollowsRestoreSince(artifact.Id, task.SubmittedAt))
}

// isMissingInput reports whether err says that an artifact does not exist or is incomplete.
func isMissingInput(err error) bool {
	return status.Code(err) == codes.NotFound || status.Code(err) == codes.FailedPrecondition
}

// requireExistingTask lets a retry reach its task after the artifacts are gone. It returns missingErr if the request is new.
func (s *dataRelay) requireExistingTask(ctx context.Context, submit *ledgerpb.SubmitCommand, missingErr error) error {
	key := &ledgerpb.TaskKey{Tenant: submit.Tenant, RequestId: submit.RequestId}
	_, _, err := s.submissions.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if status.Code(err) == codes.NotFound {
		return missingErr
	}
	return err
}

// measureInputs is pinInputs for a dry run.
func (s *dataRelay) measureInputs(ctx context.Context, tenant string, spec *ledgerpb.Spec) error {
	for input := range listArtifactInputs(spec) {
		object, err := s.findCompleteArtifact(ctx, &shardpb.ArtifactKey{Tenant: tenant, Name: input.Artifact})
		if isMissingInput(err) {
			return newInputError(err)
		}
		if err != nil {
			return err
		}
		describeArtifact(input, object.Object)
		measurement, err := s.findMeasurement(ctx, object.Object, input.Form)
		if err != nil {
			return err
		}
		addMeasurement(spec, input, measurement)
	}
	return nil
}

func newInputError(cause error) error {
	return status.Errorf(codes.InvalidArgument, "spec.inputs.artifact: %s", status.Convert(cause).Message())
}
