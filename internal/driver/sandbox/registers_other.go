//go:build !amd64

package sandbox

import "golang.org/x/sys/unix"

// decodeCall finds no call: before it stops a thread, the kernel of arm64 forgets the call's number and overwrites its first argument.
// The other functions are therefore never called.
func decodeCall(*unix.PtraceRegs) (call systemCall, result int64, isReturning bool) {
	return systemCall{}, 0, false
}

func setCallResult(*unix.PtraceRegs, int64) {}

func setCallTag(*unix.PtraceRegs, int32) {}

func getCallTag(*unix.PtraceRegs) int32 { return 0 }

func injectCall(*unix.PtraceRegs, systemCall) {}

func getScratchAddress(*unix.PtraceRegs) uint64 { return 0 }
