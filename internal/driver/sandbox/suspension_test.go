package sandbox

import (
	"sync"
	"testing"
	"testing/synctest"
)

func TestLimitMonitorSleepsWhileItsJobIsStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, wakeups := &supervisor{}, make(chan struct{}, 3)
		s.stopEnded.L = new(sync.Mutex)
		s.stopNumber.Store(1)
		go func() {
			monitor := &limitMonitor{supervisor: s, check: func() *Exit { return nil }}
			for range cap(wakeups) {
				monitor.enforceLimit()
				wakeups <- struct{}{}
			}
		}()
		if synctest.Wait(); len(wakeups) != 1 {
			t.Errorf("the monitor woke %d times during one stop, expected once", len(wakeups))
		}
		s.endStop()
		if synctest.Wait(); len(wakeups) != cap(wakeups) {
			t.Error("the monitor did not continue after the stop")
		}
	})
}
