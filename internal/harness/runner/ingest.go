package runner

import (
	"context"
	"fmt"
	"io"

	"lukechampine.com/blake3"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

type artifactKey struct{ tenant, name string }

// artifactContent is an incompressible stream that depends only on its key.
type artifactContent struct{ key artifactKey }

func (c artifactContent) ReadAt(buffer []byte, offset int64) (int, error) {
	hasher := blake3.New(32, nil)
	fmt.Fprintf(hasher, "%q %q", c.key.tenant, c.key.name)
	stream := hasher.XOF()
	if _, err := stream.Seek(offset, io.SeekStart); err != nil {
		return 0, err
	}
	return io.ReadFull(stream, buffer)
}

// sendIngest uploads the event's artifact, unless that is under way.
func (l *load) sendIngest(ctx context.Context, event *scenario.Ingest) {
	key, ended := artifactKey{event.Tenant, event.Artifact}, make(chan struct{})
	if _, isInFlight := l.uploads.LoadOrStore(key, ended); isInFlight {
		return
	}
	l.startCall(func() {
		defer close(ended)
		defer l.uploads.Delete(key)
		if _, err := l.Operator.UploadArtifact(ctx, event.Tenant, event.Artifact, artifactContent{key}, event.SizeBytes, nil); err != nil && ctx.Err() == nil {
			l.AddError(fmt.Errorf("ingest artifact %q at %g s: %w", event.Artifact, event.At, err))
		}
	})
}

// waitForInputs keeps a submission from overtaking the uploads and the submissions that it names.
func (l *load) waitForInputs(event *scenario.Submit) {
	for _, input := range event.Inputs {
		if ended, isInFlight := l.uploads.Load(artifactKey{event.Tenant, input.Artifact}); isInFlight {
			<-ended.(chan struct{})
		}
	}
	for _, requestID := range event.ListDependencies() {
		l.waitForFirstAnswer(scenario.TaskKey{Tenant: event.Tenant, RequestID: requestID})
	}
}
