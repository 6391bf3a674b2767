#include "textflag.h"

// The new process has the registers of its parent, except for the stack pointer and the result. It calls entry by
// the compiler's register convention, because a direct call would pass through a wrapper that the race detector instruments.
TEXT ·cloneProcess(SB), NOSPLIT, $16-48
	MOVD number+0(FP), R8
	MOVD first+8(FP), R0
	MOVD second+16(FP), R1
	MOVD entry+24(FP), R13
	MOVD shared+32(FP), R12
	MOVD ZR, R2
	MOVD ZR, R3
	MOVD ZR, R4
	SVC
	CBNZ R0, parent
	MOVD R12, R0
	MOVD (R13), R1
	CALL (R1)
parent:
	MOVD R0, result+40(FP)
	RET
