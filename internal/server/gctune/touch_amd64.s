#include "textflag.h"

TEXT ·touchPage(SB), NOSPLIT, $0-8
	MOVQ address+0(FP), AX
	LOCK
	ADDL $0, (AX)
	RET
