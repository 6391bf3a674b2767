package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"lukechampine.com/blake3"

	"github.com/kobalt-orbital/umbra/internal/agent/spool"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const ingestRetryDelay = 250 * time.Millisecond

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
	process := l.cluster.Processes[index]
	lock := l.faults.getProcessLock(process)
	// As a payload would, it repeats an ingest that the disk has lost, and waits for the agent of a wiped disk to create its spool.
	for ; ctx.Err() == nil; wait.Sleep(ctx, ingestRetryDelay) {
		lock.Lock()
		diskLossCount := lock.diskLossCount
		entry, err := spool.Add(process.DataDirectory, event.Cell, request, io.NewSectionReader(content, 0, event.SizeBytes))
		lock.Unlock()
		if diskLossCount > 0 && errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		err = entry.Wait(ctx)
		lock.Lock()
		isDiskIntact := lock.diskLossCount == diskLossCount
		lock.Unlock()
		if isDiskIntact {
			return err
		}
	}
	return ctx.Err()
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
