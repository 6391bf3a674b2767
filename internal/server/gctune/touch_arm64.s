#include "textflag.h"

TEXT ·touchPage(SB), NOSPLIT, $0-8
	MOVD address+0(FP), R0

retry:
	LDXRW (R0), R1
	STXRW R1, (R0), R2
	CBNZ  R2, retry
	RET
