#include "go_asm.h"
#include "textflag.h"

// The exitReport is below the stack pointer, which is safe because every signal is blocked.
TEXT ·runReaper(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ SP, BX
	SUBQ $exitReport__size, BX
loop:
	MOVQ $const_waitNumber, AX
	MOVQ $-1, DI
	LEAQ exitReport_status(BX), SI
	MOVQ $const_waitOptions, DX
	XORL R10, R10
	SYSCALL
	TESTQ AX, AX
	JS idle
	MOVQ AX, exitReport_processID(BX)

	MOVQ $const_usageNumber, AX
	MOVQ $const_usageScope, DI
	LEAQ exitReport_usage(BX), SI
	SYSCALL

	MOVQ $const_writeNumber, AX
	JMP transfer
idle:
	MOVQ $const_readNumber, AX
transfer:
	MOVQ $const_socketDescriptor, DI
	MOVQ BX, SI
	MOVQ $exitReport__size, DX
	SYSCALL
	TESTQ AX, AX
	JGT loop

	MOVQ $const_exitNumber, AX
	SYSCALL

TEXT ·getReaperCode(SB), NOSPLIT, $0-8
	LEAQ ·runReaper(SB), AX
	MOVQ AX, ret+0(FP)
	RET
