package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/inputs"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

const (
	// measurementPollTime is for how long one request waits for a measurement, which continues in the background.
	measurementPollTime = time.Second
	// measurementRetention is for how long a result answers further requests.
	measurementRetention = 10 * time.Minute
)

var errUnreadableArtifact = errors.New("the copy of the artifact is unreadable")

// measurement is one reading of an artifact. Its other fields are valid once done is closed.
type measurement struct {
	done   chan struct{}
	result checkpoint.Measurement
	err    error
}

// measureArtifact implements checkpoint.TransportConfig.MeasureArtifact.
func (c *cell) measureArtifact(ctx context.Context, request checkpoint.MeasurementRequest) (checkpoint.Measurement, error) {
	// An upload may not have stored the version yet, so this error is not retained.
	snapshot, err := c.store.GetSnapshot(request.Object, request.Version)
	if err != nil {
		return checkpoint.Measurement{}, err
	}
	return c.pollMeasurement(ctx, request, func() (checkpoint.Measurement, error) { return c.readUnpackedBytes(snapshot, request.IsImage) })
}

// pollMeasurement waits for the measurement of request, which it starts with measure if there is none.
func (c *cell) pollMeasurement(ctx context.Context, request checkpoint.MeasurementRequest, measure func() (checkpoint.Measurement, error)) (checkpoint.Measurement, error) {
	entry, isStarted := c.measurements.LoadOrStore(request, &measurement{done: make(chan struct{})})
	m := entry.(*measurement)
	if !isStarted {
		c.agent.goroutines.Go(func() {
			m.result, m.err = measure()
			close(m.done)
			time.AfterFunc(measurementRetention, func() { c.measurements.Delete(request) })
		})
	}
	select {
	case <-m.done:
		return m.result, m.err
	case <-time.After(measurementPollTime):
		return checkpoint.Measurement{IsPending: true}, nil
	case <-ctx.Done():
		return checkpoint.Measurement{}, context.Cause(ctx)
	}
}

// readUnpackedBytes returns what an artifact unpacks to, or 0 if it is no valid archive.
func (c *cell) readUnpackedBytes(snapshot checkpoint.Snapshot, isImage bool) (checkpoint.Measurement, error) {
	ctx := c.agent.ctx
	tree, err := c.store.OpenResult(ctx, snapshot.Object, snapshot.Version)
	if err != nil {
		return checkpoint.Measurement{}, err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	c.agent.goroutines.Go(func() {
		defer tree.Close()
		err := tree.ReadFile(checkpoint.ArtifactPath, 0, func(data []byte) error {
			_, err := writer.Write(data)
			return err
		})
		if err != nil {
			err = fmt.Errorf("%w: %w", errUnreadableArtifact, err)
		}
		writer.CloseWithError(err)
	})
	byteCount, architecture, err := inputs.MeasureContent(ctx, reader, snapshot.Result.Bytes, isImage)
	if err != nil && ctx.Err() == nil && !errors.Is(err, errUnreadableArtifact) {
		return checkpoint.Measurement{}, nil
	}
	return checkpoint.Measurement{UnpackedBytes: byteCount, Architecture: architecture}, err
}
