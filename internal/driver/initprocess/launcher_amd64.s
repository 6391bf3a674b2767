#include "go_asm.h"
#include "textflag.h"

// The stack begins with argc, argv and envp. The data begins with the four pointers that replace argv[0].
TEXT ·runLauncher(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ SP, BX
	MOVQ (BX), CX
	LEAQ 16(BX)(CX*8), DX
	MOVQ DX, SI
	MOVQ DX, DI
next:
	MOVQ (SI), AX
	ADDQ $8, SI
	MOVQ AX, (DI)
	TESTQ AX, AX
	JEQ exec
	CMPB (AX), $'L'
	JNE keep
	CMPB 1(AX), $'D'
	JNE keep
	CMPB 2(AX), $'_'
	JEQ next
keep:
	ADDQ $8, DI
	JMP next
exec:
	MOVQ $const_dataAddress, AX
	LEAQ -16(BX), SI
	MOVUPS (AX), X0
	MOVUPS X0, (SI)
	MOVUPS 16(AX), X0
	MOVUPS X0, 16(SI)
	MOVQ (SI), DI
	MOVQ $const_execNumber, AX
	SYSCALL

	MOVQ $const_notStartedStatus, DI
	MOVQ $const_exitNumber, AX
	SYSCALL

TEXT ·getLauncherCode(SB), NOSPLIT, $0-8
	LEAQ ·runLauncher(SB), AX
	MOVQ AX, ret+0(FP)
	RET
