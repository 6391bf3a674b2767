package device

import (
	"debug/elf"
	"encoding/binary"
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

func writeSpec(t *testing.T, spec string) string {
	specPath := filepath.Join(t.TempDir(), "cdi.yaml")
	require.NoError(t, os.WriteFile(specPath, []byte("kind: example.com/gpu\n"+spec), 0o600))
	return specPath
}

func TestDevicesMayShareAControlNode(t *testing.T) {
	specPath := writeSpec(t, `devices:
- {name: a, containerEdits: {deviceNodes: [{path: /dev/null}, {path: /dev/zero}]}}
- {name: b, containerEdits: {deviceNodes: [{path: /dev/null}, {path: /dev/urandom}]}}
- {name: alias, containerEdits: {deviceNodes: [{path: /dev/null}, {path: /dev/zero}]}}
- {name: all, containerEdits: {deviceNodes: [{path: /dev/null}, {path: /dev/zero}, {path: /dev/urandom}]}}`)
	for names, isValid := range map[string]bool{"a b": true, "all": true, "a a": false, "a alias": false, "all b": false} {
		if _, _, err := readSpec(specPath, strings.Fields(names)); (err == nil) != isValid {
			t.Errorf("devices %s: error = %v, expected isValid=%t", names, err, isValid)
		}
	}
}

// writeLibrary returns the path of a file that has only header.
func writeLibrary(t *testing.T, header any) string {
	libraryPath := filepath.Join(t.TempDir(), "libgpu.so")
	require.NoError(t, os.WriteFile(libraryPath, require.Value(binary.Append(nil, binary.LittleEndian, header)), 0o600))
	require.NoError(t, require.Value(elf.Open(libraryPath)).Close())
	return libraryPath
}

func TestLibraryOf32BitsHidesNoneOf64Bits(t *testing.T) {
	newIdentifier := func(class elf.Class) [elf.EI_NIDENT]byte {
		return [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(class), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)}
	}
	path64 := writeLibrary(t, elf.Header64{Ident: newIdentifier(elf.ELFCLASS64), Type: uint16(elf.ET_DYN), Version: uint32(elf.EV_CURRENT)})
	path32 := writeLibrary(t, elf.Header32{Ident: newIdentifier(elf.ELFCLASS32), Type: uint16(elf.ET_DYN), Version: uint32(elf.EV_CURRENT)})
	specPath := writeSpec(t, fmt.Sprintf(`devices: [{name: a, containerEdits: {deviceNodes: [{path: /dev/null}]}}]
containerEdits:
  mounts: [{hostPath: %q, containerPath: /usr/lib/libgpu.so}, {hostPath: %q, containerPath: /usr/lib32/libgpu.so}]`, path64, path32))

	_, accesses, err := readSpec(specPath, []string{"a"})

	require.NoError(t, err)
	if actual := accesses[0].Mounts[LibraryDirectory+"/libgpu.so"]; actual != path64 {
		t.Errorf("library = %s, expected %s", actual, path64)
	}
}
