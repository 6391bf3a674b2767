#include "go_asm.h"
#include "textflag.h"

// The stack begins with argc, argv and envp. The data begins with the four pointers that replace argv[0].
TEXT ·runLauncher(SB), NOSPLIT|NOFRAME, $0-0
	MOVD RSP, R19
	MOVD (R19), R3
	ADD R3<<3, R19, R2
	ADD $16, R2
	MOVD R2, R4
	MOVD R2, R5
next:
	MOVD.P 8(R4), R6
	MOVD R6, (R5)
	CBZ R6, exec
	MOVBU (R6), R7
	CMP $'L', R7
	BNE keep
	MOVBU 1(R6), R7
	CMP $'D', R7
	BNE keep
	MOVBU 2(R6), R7
	CMP $'_', R7
	BEQ next
keep:
	ADD $8, R5
	B next
exec:
	MOVD $const_dataAddress, R6
	SUB $16, R19, R1
	LDP (R6), (R0, R7)
	STP (R0, R7), (R1)
	LDP 16(R6), (R4, R5)
	STP (R4, R5), 16(R1)
	MOVD $const_execNumber, R8
	SVC

	MOVD $const_notStartedStatus, R0
	MOVD $const_exitNumber, R8
	SVC

TEXT ·getLauncherCode(SB), NOSPLIT, $0-8
	MOVD $·runLauncher(SB), R0
	MOVD R0, ret+0(FP)
	RET
