#include "textflag.h"

// func Lines(a, b, c, d uintptr)
TEXT ·Lines(SB), NOSPLIT, $0-32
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

// func Each(addresses []uintptr)
TEXT ·Each(SB), NOSPLIT, $0-24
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

// func Range(from, size uintptr)
TEXT ·Range(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ size+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX
	JMP  test

next:
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	PREFETCHT0 128(AX)
	PREFETCHT0 192(AX)
	ADDQ $256, AX

test:
	CMPQ AX, CX
	JB   next
	RET
