package sandbox

import "golang.org/x/sys/unix"

const (
	syscallInstructionBytes = 2
	// callNumberBits is how much of rax the kernel reads as the number of a call, since Linux 5.14. It keeps the rest in orig_rax.
	callNumberBits = 32
)

// decodeCall returns the system call from which a stopped thread is about to return, if there is one.
func decodeCall(r *unix.PtraceRegs) (call systemCall, result int64, isReturning bool) {
	// The instruction leaves its return address in rcx. If rip differs, the kernel has rewound the call, and rax is its number.
	return systemCall{uint64(uint32(r.Orig_rax)), [6]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}}, int64(r.Rax), int64(r.Orig_rax) >= 0 && r.Rip == r.Rcx
}

func setCallResult(r *unix.PtraceRegs, result int64) { r.Rax = uint64(result) }

// setCallTag marks a call that the kernel is about to restart. The job never sees tag, because the call's result replaces it.
func setCallTag(r *unix.PtraceRegs, tag int32) {
	r.Orig_rax = uint64(tag)<<callNumberBits | uint64(uint32(r.Orig_rax))
}

// getCallTag returns the tag of the call from which a stopped thread is about to return, or which it is about to restart.
func getCallTag(r *unix.PtraceRegs) int32 {
	if _, _, isReturning := decodeCall(r); isReturning {
		return int32(r.Orig_rax >> callNumberBits)
	}
	return int32(r.Rax >> callNumberBits)
}

// injectCall makes a thread that is about to return from a system call execute call instead.
func injectCall(r *unix.PtraceRegs, call systemCall) {
	a := call.arguments
	r.Rax, r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = call.number, a[0], a[1], a[2], a[3], a[4], a[5]
	r.Rip -= syscallInstructionBytes
}

// getScratchAddress returns the address of a word below the stack's red zone.
func getScratchAddress(r *unix.PtraceRegs) uint64 {
	const redZoneBytes = 128
	return r.Rsp - redZoneBytes - wordBytes
}
