#include "textflag.h"

// func prefetch(a, b, c, d uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-32
	MOVQ a+0(FP), AX
	MOVQ b+8(FP), BX
	MOVQ c+16(FP), CX
	MOVQ d+24(FP), DX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	PREFETCHT0 (CX)
	PREFETCHT0 64(CX)
	PREFETCHT0 127(CX)
	PREFETCHT0 (DX)
	RET
