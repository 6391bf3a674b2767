package simulation

import (
	"slices"
	"time"
)

// restoreWorkload is gapWorkload with pipelines on board, and with the loss of every server during or near a gap.
type restoreWorkload struct{ *gapWorkload }

func newRestoreWorkload(c *cluster) *restoreWorkload {
	w := &restoreWorkload{newGapWorkload(c)}
	// A restore cannot return what only an erased disk had.
	w.faults = slices.DeleteFunc(w.faults, func(f gapFault) bool { return f.name == "wipe" })
	return w
}

func (w *restoreWorkload) startLoad() []fault {
	w.gapWorkload.startLoad()
	for range 6 {
		w.Schedule(w.DrawDuration(2*time.Second, gapLoadDuration/2), func() { w.submitChain(w.cells[0].platform) })
	}
	w.Schedule(w.DrawDuration(4*time.Second, gapLoadDuration*3/4), w.backUpAndRestore)
	return nil
}
