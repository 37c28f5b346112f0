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

// func prefetchAll(addresses []uintptr)
TEXT ·prefetchAll(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	LEAQ (SI)(CX*8), CX
	JMP  test

next:
	MOVQ (SI), AX
	PREFETCHT0 (AX)
	ADDQ $8, SI

test:
	CMPQ SI, CX
	JB   next
	RET
