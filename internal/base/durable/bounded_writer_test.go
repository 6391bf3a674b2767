package durable

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledWriteNeitherBlocksItsCallerNorOverlapsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writer BoundedWriter
		var completed []string
		runWrite := func(name string, duration time.Duration, expected error) {
			err := writer.RunWrite(time.Second, func() error {
				time.Sleep(duration)
				completed = append(completed, name)
				return nil
			})
			if !errors.Is(err, expected) {
				t.Errorf("write %q: error = %v, expected %v", name, err, expected)
			}
		}

		runWrite("stalled", time.Minute, ErrStalled)
		runWrite("overlapping", 0, ErrStalled)
		time.Sleep(time.Minute)
		synctest.Wait()
		runWrite("later", 0, nil)

		if expected := []string{"stalled", "later"}; !slices.Equal(completed, expected) {
			t.Errorf("completed writes = %v, expected %v", completed, expected)
		}
	})
}
