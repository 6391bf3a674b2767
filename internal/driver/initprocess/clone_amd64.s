#include "textflag.h"

// The new process has the registers of its parent, except for the stack pointer and the result.
#define CLONE(entry) \
	MOVQ number+0(FP), AX; \
	MOVQ first+8(FP), DI; \
	MOVQ second+16(FP), SI; \
	MOVQ shared+24(FP), R12; \
	XORL DX, DX; \
	XORL R10, R10; \
	XORL R8, R8; \
	SYSCALL; \
	TESTQ AX, AX; \
	JNE parent; \
	MOVQ R12, 0(SP); \
	CALL entry(SB); \
parent:

TEXT ·cloneInit(SB), NOSPLIT, $8-40
	CLONE(·runInit)
	MOVQ AX, result+32(FP)
	RET

TEXT ·cloneCommand(SB), NOSPLIT, $8-40
	CLONE(·runCommand)
	MOVQ AX, result+32(FP)
	RET
