package checkpoint

import (
	"context"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// MeasurementRequest names an artifact, and the form in which a job sees it.
type MeasurementRequest struct {
	Object  ObjectID
	Version Version
	// IsImage selects a container image, and otherwise a directory.
	IsImage bool
}

// Measurement is the storage that an artifact unpacks to.
type Measurement struct {
	// IsPending is set while the cell still reads the artifact. The same request polls the result.
	IsPending bool
	// UnpackedBytes is 0 if the artifact is no valid archive.
	UnpackedBytes int64
	// Architecture is set for an image that has exactly one.
	Architecture string
}

// MeasureArtifact returns the result of peer's TransportConfig.MeasureArtifact.
func (t *Transport) MeasureArtifact(ctx context.Context, peer Peer, request MeasurementRequest) (Measurement, error) {
	hello := t.newTransfer(request.Object, request.Version, 0).newHello(pb.Operation_OPERATION_MEASURE_ARTIFACT)
	hello.IsImage = request.IsImage
	s, err := t.dialStream(ctx, peer, hello)
	if err != nil {
		return Measurement{}, err
	}
	defer s.close()
	reply, err := s.readReply(nil)
	return Measurement{IsPending: reply.GetIsMeasuring(), UnpackedBytes: reply.GetUnpackedBytes(), Architecture: reply.GetImageArchitecture()}, err
}

func (t transfer) acceptMeasurement(s *stream, isImage bool) error {
	var measurement Measurement
	_, err := t.authorize(s, false)
	if err == nil {
		measurement, err = t.config.MeasureArtifact(s.ctx, MeasurementRequest{t.id, t.version, isImage})
	}
	return s.writeMessage(frameReply, &pb.Reply{Failure: encodeFailure(err), IsMeasuring: measurement.IsPending, UnpackedBytes: measurement.UnpackedBytes, ImageArchitecture: measurement.Architecture})
}
