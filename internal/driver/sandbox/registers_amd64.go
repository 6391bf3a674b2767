package sandbox

import "golang.org/x/sys/unix"

const syscallInstructionBytes = 2

// decodeCall returns the system call from which a stopped thread is about to return, if there is one.
func decodeCall(r *unix.PtraceRegs) (call systemCall, result int64, isReturning bool) {
	// The instruction leaves its return address in rcx. If rip differs, the kernel has rewound the call, and rax is its number.
	return systemCall{r.Orig_rax, [6]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}}, int64(r.Rax), int64(r.Orig_rax) >= 0 && r.Rip == r.Rcx
}

func setCallResult(r *unix.PtraceRegs, result int64) { r.Rax = uint64(result) }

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
