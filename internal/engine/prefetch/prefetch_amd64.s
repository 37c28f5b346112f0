#include "textflag.h"

// func Spans(addresses []uintptr)
TEXT ·Spans(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX
	LEAQ (SI)(CX*8), CX
	JMP  test

next:
	MOVQ (SI), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	PREFETCHT0 127(AX)
	ADDQ $8, SI

test:
	CMPQ SI, CX
	JB   next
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
