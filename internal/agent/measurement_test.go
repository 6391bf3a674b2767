package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

func TestMeasurementOutlastsThePollsThatAwaitIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, unpackedBytes = 5 * time.Minute, 700
		c, readCount, start := &cell{agent: &agent{}}, 0, time.Now()
		poll := func() checkpoint.Measurement {
			return require.Value(c.pollMeasurement(t.Context(), checkpoint.MeasurementRequest{Object: 1}, func() (checkpoint.Measurement, error) {
				readCount++
				time.Sleep(duration)
				return checkpoint.Measurement{UnpackedBytes: unpackedBytes}, nil
			}))
		}

		if first := poll(); !first.IsPending || time.Since(start) != measurementPollTime {
			t.Errorf("measurement = %+v after %v, expected a pending one after %v", first, time.Since(start), measurementPollTime)
		}
		time.Sleep(duration)

		if last := poll(); last.IsPending || last.UnpackedBytes != unpackedBytes || readCount != 1 {
			t.Errorf("measurement = %+v after %d reads, expected %d bytes after 1", last, readCount, unpackedBytes)
		}
	})
}
