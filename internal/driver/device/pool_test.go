package device

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newTestConfig(t *testing.T, nodePath, meterCommand string) Config {
	specPath := filepath.Join(t.TempDir(), "cdi.yaml")
	spec := fmt.Sprintf("kind: example.com/gpu\ndevices:\n- name: a\n  containerEdits:\n    deviceNodes: [{path: %s}]\n", nodePath)
	require.NoError(t, os.WriteFile(specPath, []byte(spec), 0o600))
	return Config{SpecPath: specPath, Names: []string{"a"}, PowerWatts: 60, IdlePowerWatts: 5, MeterCommand: meterCommand}
}

func TestUnusableDevicesAreRefusedAtStart(t *testing.T) {
	privateNode := newTestConfig(t, "", "").SpecPath
	for expectedText, config := range map[string]Config{
		"the mode 0600":    newTestConfig(t, privateNode, "echo 1"),
		"printed 0 values": newTestConfig(t, os.DevNull, "exit 1"),
		`"nan"`:            newTestConfig(t, os.DevNull, "echo nan"),
	} {
		if _, err := NewPool(config); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("NewPool error = %v, expected one with %s", err, expectedText)
		}
	}
}

func TestJobIsEndedIfItsDeviceDrawsLaterInSuspension(t *testing.T) {
	// The pool's own measurement and the first of the suspension read 1 W, and the next 60 W.
	meterCommand := fmt.Sprintf(`echo >> %[1]s; if [ $(wc -l < %[1]s) -le 2 ]; then echo 1; else echo 60; fi`, filepath.Join(t.TempDir(), "calls"))
	pool := require.Value(NewPool(newTestConfig(t, os.DevNull, meterCommand)))
	spec := &ledgerpb.Spec{Resources: &ledgerpb.DeviceRequest{Thousandths: 1000}}
	claim := require.Value(pool.ClaimDevices(t.Context(), &ledgerpb.Task{DeviceMask: 1, Spec: spec}))
	defer claim.Release()
	var isEnded atomic.Bool

	claim.SetRunning(true, nil)
	claim.SetRunning(false, func(error) { isEnded.Store(true) })

	require.WaitUntil(t, "the job is ended", isEnded.Load)
}
