#include "go_asm.h"
#include "textflag.h"

// The exitReport is below the stack pointer, which is safe because every signal is blocked.
TEXT ·runReaper(SB), NOSPLIT|NOFRAME, $0-0
	SUB $exitReport__size, RSP, R19
loop:
	MOVD $const_waitNumber, R8
	MOVD $-1, R0
	ADD $exitReport_status, R19, R1
	MOVD $const_waitOptions, R2
	MOVD ZR, R3
	SVC
	TBNZ $63, R0, idle
	MOVD R0, exitReport_processID(R19)

	MOVD $const_usageNumber, R8
	MOVD $const_usageScope, R0
	ADD $exitReport_usage, R19, R1
	SVC

	MOVD $const_writeNumber, R8
	B transfer
idle:
	MOVD $const_readNumber, R8
transfer:
	MOVD $const_socketDescriptor, R0
	MOVD R19, R1
	MOVD $exitReport__size, R2
	SVC
	CMP $0, R0
	BGT loop

	MOVD $const_exitNumber, R8
	SVC

TEXT ·getReaperCode(SB), NOSPLIT, $0-8
	MOVD $·runReaper(SB), R0
	MOVD R0, ret+0(FP)
	RET
