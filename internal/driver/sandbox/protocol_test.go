package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

// fakeSupervisor is the far end of a sandbox's control socket.
type fakeSupervisor struct {
	t       *testing.T
	control *os.File
	decoder *json.Decoder
}

func connectFakeSupervisor(t *testing.T, leaseExpiry time.Time) (*Sandbox, *fakeSupervisor) {
	control, remoteControl, err := createSocketPair(unix.SOCK_STREAM)
	require.NoError(t, err)
	s := newSandbox(Spec{GetLeaseExpiry: func() time.Time { return leaseExpiry }}, control)
	go s.receiveEvents(json.NewDecoder(control), &supervisorProcess{})
	go s.sendDirectives()
	t.Cleanup(func() {
		remoteControl.Close()
		s.Kill()
	})
	return s, &fakeSupervisor{t, remoteControl, json.NewDecoder(remoteControl)}
}

func (f *fakeSupervisor) awaitOrder(matches func(directive) bool) (received directive) {
	f.t.Helper()
	require.NoError(f.t, f.control.SetReadDeadline(time.Now().Add(time.Minute)))
	for {
		if require.NoError(f.t, f.decoder.Decode(&received)); matches(received) {
			return received
		}
	}
}

func (f *fakeSupervisor) sendEvent(e event) {
	require.NoError(f.t, json.NewEncoder(f.control).Encode(e))
}

func TestOrderHoldsEverySettingAndNeverExtendsTheLease(t *testing.T) {
	leaseExpiry := time.Now().Add(time.Hour)
	remainingTime := time.Until(leaseExpiry)
	latestExpiry := readMonotonicClock() + remainingTime
	s, supervisor := connectFakeSupervisor(t, leaseExpiry)

	s.SetCoreLimit(2)
	s.Signal(unix.SIGUSR1)
	s.Signal(unix.SIGTERM)
	s.SetShare(0.5)

	received := supervisor.awaitOrder(func(o directive) bool { return o.Share == 0.5 })
	if received.CoreLimit != 2 || received.Signal != unix.SIGUSR1 || received.Lease.ExpiresAt > latestExpiry || received.Lease.ExpiresAt < latestExpiry-time.Minute {
		t.Errorf("directive = %+v, expected 2 cores, the first signal, and an expiry just before %d", received, latestExpiry)
	}
}

func TestReportOfEarlierPauseDoesNotEndLaterOne(t *testing.T) {
	s, supervisor := connectFakeSupervisor(t, time.Now())
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_ = s.Pause(cancelled)
	s.Resume()
	_ = s.Pause(cancelled)
	supervisor.awaitOrder(func(o directive) bool { return o.PauseNumber == 2 })

	supervisor.sendEvent(event{PauseNumber: 1, Usage: &driver.Usage{Age: 1}})
	require.WaitUntil(t, "the event has arrived", func() bool { usage, _ := s.GetUsage(); return usage.Age == 1 })
	if err := s.Pause(cancelled); !errors.Is(err, context.Canceled) {
		t.Errorf("Pause = %v after the report of the first pause, expected %v", err, context.Canceled)
	}
	supervisor.sendEvent(event{PauseNumber: 2})
	require.NoError(t, s.Pause(t.Context()))
}

func TestExitEventCarriesTheFinalUsage(t *testing.T) {
	s, supervisor := connectFakeSupervisor(t, time.Now())
	expectedExit, expectedUsage := Exit{Code: 3, Failure: "reason"}, driver.Usage{Age: 3, CPUTime: 2, PeakMemoryBytes: 1}

	supervisor.sendEvent(event{Exit: &expectedExit, Usage: &expectedUsage})

	exit := s.Wait()
	if usage, hasEnded := s.GetUsage(); exit != expectedExit || usage != expectedUsage || !hasEnded {
		t.Errorf("exit = %+v, usage = %+v, hasEnded = %t, expected %+v and %+v", exit, usage, hasEnded, expectedExit, expectedUsage)
	}
}

func TestSupervisorThatEndsWithoutExitEventIsNoSuccess(t *testing.T) {
	s, supervisor := connectFakeSupervisor(t, time.Now())
	_, err := supervisor.control.WriteString(`{"Exit": {"Code": 0`)
	require.NoError(t, errors.Join(err, supervisor.control.Close()))

	if exit := s.Wait(); exit != lostExit {
		t.Errorf("exit = %+v, expected %+v", exit, lostExit)
	}
}
