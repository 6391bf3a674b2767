package runner

import (
	"context"
	"fmt"
	"io"
	"slices"

	"lukechampine.com/blake3"

	"github.com/kobalt-orbital/umbra/internal/agent/spool"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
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
		if err := l.createArtifact(ctx, event, artifactContent{key}); err != nil && ctx.Err() == nil {
			l.AddError(fmt.Errorf("ingest artifact %q at %g s: %w", event.Artifact, event.At, err))
		}
	})
}

// createArtifact returns once the event's artifact is complete.
func (l *load) createArtifact(ctx context.Context, event *scenario.Ingest, content io.ReaderAt) error {
	if event.Cell == "" {
		_, err := l.Operator.UploadArtifact(ctx, event.Tenant, event.Artifact, content, event.SizeBytes, nil)
		return err
	}
	index := slices.IndexFunc(l.cluster.Processes, func(process *devcluster.Process) bool { return slices.Contains(process.Cells, event.Cell) })
	if index < 0 {
		return fmt.Errorf("no process on this host serves cell %q", event.Cell)
	}
	request := &spool.Request{Token: l.cluster.Config.SelectToken(event.Tenant), Tenant: event.Tenant, Name: event.Artifact, PlatformOnly: event.PlatformOnly}
	entry, err := spool.Add(l.cluster.Processes[index].DataDirectory, event.Cell, request, io.NewSectionReader(content, 0, event.SizeBytes))
	if err != nil {
		return err
	}
	return entry.Wait(ctx)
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
