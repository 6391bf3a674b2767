package server

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// The planner needs the unpacked size of a task's archives for its first decision. A holder measures it in the
// background. An upload completes only afterwards, and a submission has that done for an artifact without a size.
const (
	// measurementPollTimeout bounds one poll of one cell, which answers within a second.
	measurementPollTimeout = 2 * time.Second
	// maxUploadMeasurementWait bounds the wait of one call of an upload, which the Python client awaits for 30 s.
	maxUploadMeasurementWait = 10 * time.Second
)

// pollMeasurement returns the measurement of the first connected holder that answers. Every server tries them in the
// same order, so the polls meet on one cell. The size is 0 if none answers.
// hasTimedOut is then set if a holder has exceeded measurementPollTimeout, and so may answer later.
func (s *dataRelay) pollMeasurement(ctx context.Context, artifact *storedObject, isImage bool) (_ checkpoint.Measurement, hasTimedOut bool) {
	request := checkpoint.MeasurementRequest{Object: checkpoint.ObjectID(artifact.Id), Version: checkpoint.ArtifactVersion, IsImage: isImage}
	for _, holder := range artifact.listPeers(func(replica *ledgerpb.Replica) bool {
		isConnected := artifact.cells[replica.Cell].GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED
		return isConnected && (replica.Verified || artifact.Content == nil)
	}) {
		pollCtx, cancel := context.WithTimeout(ctx, measurementPollTimeout)
		measurement, err := s.newTransport().MeasureArtifact(pollCtx, holder, request)
		hasTimedOut = hasTimedOut || pollCtx.Err() != nil
		cancel()
		if err == nil {
			return measurement, false
		}
	}
	return checkpoint.Measurement{}, hasTimedOut
}

// awaitMeasurement repeats pollMeasurement for an upload. It measures a directory as such, and any other artifact as an image.
func (s *dataRelay) awaitMeasurement(ctx context.Context, artifact *storedObject) checkpoint.Measurement {
	for start := time.Now(); ; {
		if measurement, _ := s.pollMeasurement(ctx, artifact, !artifact.IsDirectory); !measurement.IsPending || time.Since(start) >= maxUploadMeasurementWait {
			return measurement
		}
	}
}

// findMeasurement returns what artifact unpacks to in form. It fails with codes.Unavailable while a cell measures that.
func (s *dataRelay) findMeasurement(ctx context.Context, artifact *ledgerpb.Object, form ledgerpb.InputForm) (checkpoint.Measurement, error) {
	isImage := form == ledgerpb.InputForm_INPUT_FORM_IMAGE
	isRecordedForm := isImage != artifact.IsDirectory
	if form == ledgerpb.InputForm_INPUT_FORM_AS_STORED {
		return checkpoint.Measurement{}, nil
	} else if isRecordedForm && artifact.UnpackedBytes > 0 {
		return checkpoint.Measurement{UnpackedBytes: artifact.UnpackedBytes, Architecture: artifact.ImageArchitecture}, nil
	}
	key := &shardpb.ArtifactKey{Tenant: artifact.Tenant, Name: artifact.Name}
	stored, err := s.findCompleteArtifact(ctx, key)
	if err != nil {
		return checkpoint.Measurement{}, err
	}
	measurement, hasTimedOut := s.pollMeasurement(ctx, stored, isImage)
	if measurement.IsPending || hasTimedOut {
		return checkpoint.Measurement{}, status.Errorf(codes.Unavailable, "a cell is still measuring the unpacked size of artifact %q", artifact.Name)
	}
	if isRecordedForm && measurement.UnpackedBytes > 0 {
		commit := &ledgerpb.CommitArtifact{Content: stored.Content, UnpackedBytes: measurement.UnpackedBytes, ImageArchitecture: measurement.Architecture}
		_, err = s.changeArtifact(ctx, key, &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_Commit{Commit: commit}}, nil)
	}
	return measurement, err
}

// setUnpackedBytes fills in Spec.UnpackedBytes and Spec.ImageArchitecture of the submissions whose inputs are pinned, or else their errors.
func (s *dataRelay) setUnpackedBytes(ctx context.Context, submissions []*submission.Entry, pins map[artifactName]*artifactPin) {
	type artifactUse struct {
		pin  *artifactPin
		form ledgerpb.InputForm
	}
	type unpackedSize struct {
		checkpoint.Measurement
		err error
	}
	sizes, sizesByInput := map[artifactUse]*unpackedSize{}, map[*ledgerpb.Input]*unpackedSize{}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentPins)
	for _, entry := range submissions {
		entry.Command.Spec.UnpackedBytes = 0 // A submission may be pinned again.
		for input := range listArtifactInputs(entry.Command.Spec) {
			use := artifactUse{pins[artifactName{entry.Command.Tenant, input.Artifact}], input.Form}
			if entry.Err != nil || use.pin.err != nil {
				continue
			}
			if sizes[use] == nil {
				size := &unpackedSize{}
				sizes[use] = size
				calls.Go(func() error {
					size.Measurement, size.err = s.findMeasurement(ctx, use.pin.artifact, use.form)
					return nil
				})
			}
			sizesByInput[input] = sizes[use]
		}
	}
	_ = calls.Wait() // Each size holds its own error.
	for _, entry := range submissions {
		for input := range listArtifactInputs(entry.Command.Spec) {
			if size := sizesByInput[input]; size != nil {
				addMeasurement(entry.Command.Spec, input, size.Measurement)
				entry.Err = cmp.Or(entry.Err, size.err)
			}
		}
	}
}

// addMeasurement records the measurement of input in spec.
func addMeasurement(spec *ledgerpb.Spec, input *ledgerpb.Input, measurement checkpoint.Measurement) {
	input.UnpackedBytes = measurement.UnpackedBytes
	spec.UnpackedBytes += measurement.UnpackedBytes
	if input.Form == ledgerpb.InputForm_INPUT_FORM_IMAGE {
		spec.ImageArchitecture = measurement.Architecture
	}
}
