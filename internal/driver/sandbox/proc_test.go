package sandbox

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The job chooses its command name.
func FuzzParseProcess(f *testing.F) {
	f.Add("sh")
	f.Add("a) Z 9 9 9\n(")
	f.Fuzz(func(t *testing.T, name string) {
		expected := process{id: 7, state: "R", parentID: 2, sessionID: 4, threadCount: 3, startTime: 555, childFaultCount: 12, childTime: 110 * time.Millisecond, ownTime: 170 * time.Millisecond}
		if p, ok := parseProcess(7, "7 ("+name+") R 2 3 4 0 -1 64 1 12 1 1 8 9 5 6 20 0 3 0 555 100 10\n"); !ok || p != expected {
			t.Errorf("process = %+v, %t, expected %+v", p, ok, expected)
		}
		parseProcess(7, name)
	})
}

// The job chooses its file names, in which the kernel escapes only a newline.
func FuzzAddUnlinkedMappings(f *testing.F) {
	f.Add("name with spaces (deleted)")
	f.Fuzz(func(t *testing.T, name string) {
		extents, path := map[uint64]int64{}, "/umbra/state/"+strings.ReplaceAll(name, "\n", `\012`)
		addUnlinkedMappings(extents, "7000-9000 rw-s 00003000 fe:00 11    "+path+" (deleted)\n"+
			"a000-b000 rw-s 00000000 fe:00 11    "+path+" (deleted)\n"+
			"b000-c000 rw-s 00000000 fe:00 12    "+path+"-linked\n"+
			"c000-d000 rw-s 00000000 00:20 13    /tmp"+path+" (deleted)\n", "/umbra/state/")
		if expected := (map[uint64]int64{11: 0x5000}); !maps.Equal(extents, expected) {
			t.Errorf("extents = %v, expected %v", extents, expected)
		}
		addUnlinkedMappings(extents, name, "")
	})
}

func TestForkInProgressIsNoVfork(t *testing.T) {
	formatClone := func(flags int) string { return fmt.Sprintf("%d %#x 0x0 0x0", unix.SYS_CLONE, flags|int(unix.SIGCHLD)) }
	for call, expected := range map[string]bool{
		formatClone(unix.CLONE_VFORK | unix.CLONE_VM): true, "58 0x0 0x0": true,
		formatClone(unix.CLONE_CHILD_SETTID): false, formatClone(unix.CLONE_VM | unix.CLONE_THREAD): false, "running": false, "-1 0x1 0x2": false, "": false,
	} {
		if actual := isVforkCall(call); actual != expected {
			t.Errorf("isVforkCall(%q) = %t, expected %t", call, actual, expected)
		}
	}
}
