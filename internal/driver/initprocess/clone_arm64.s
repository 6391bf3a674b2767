#include "textflag.h"

// The new process has the registers of its parent, except for the stack pointer and the result.
#define CLONE(entry) \
	MOVD number+0(FP), R8; \
	MOVD first+8(FP), R0; \
	MOVD second+16(FP), R1; \
	MOVD shared+24(FP), R12; \
	MOVD ZR, R2; \
	MOVD ZR, R3; \
	MOVD ZR, R4; \
	SVC; \
	CBNZ R0, parent; \
	MOVD R12, 8(RSP); \
	CALL entry(SB); \
parent:

TEXT ·cloneInit(SB), NOSPLIT, $16-40
	CLONE(·runInit)
	MOVD R0, result+32(FP)
	RET

TEXT ·cloneCommand(SB), NOSPLIT, $16-40
	CLONE(·runCommand)
	MOVD R0, result+32(FP)
	RET
