#include "textflag.h"

// The new process has the registers of its parent, except for the stack pointer and the result. It calls entry by
// the compiler's register convention, because a direct call would pass through a wrapper that the race detector instruments.
TEXT ·cloneProcess(SB), NOSPLIT, $8-48
	MOVQ number+0(FP), AX
	MOVQ first+8(FP), DI
	MOVQ second+16(FP), SI
	MOVQ entry+24(FP), R13
	MOVQ shared+32(FP), R12
	XORL DX, DX
	XORL R10, R10
	XORL R8, R8
	SYSCALL
	TESTQ AX, AX
	JNE parent
	MOVQ R12, AX
	MOVQ (R13), BX
	CALL BX
parent:
	MOVQ AX, result+40(FP)
	RET
