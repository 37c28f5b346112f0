#include "textflag.h"

// The key is a polynomial, and its CRC is the remainder of that times x^16 by P = 0x11021.
// X0 is congruent to the bytes so far. The first block takes 1 to 16 bytes, so that the others are whole.

// func foldCRC(key string) (crc uint16, hasBrace bool)
TEXT ·foldCRC(SB), NOSPLIT, $0-19
	MOVQ    key_base+0(FP), SI
	MOVQ    key_len+8(FP), CX
	LEAQ    constants<>(SB), DI
	LEAQ    (SI)(CX*1), DX
	NEGQ    CX
	ANDQ    $15, CX
	MOVOU   (SI), X0
	MOVO    32(DI), X3
	PCMPEQB X0, X3
	MOVOU   (DI)(CX*1), X1
	PSHUFB  X1, X0
	ADDQ    $16, SI
	SUBQ    CX, SI
	CMPQ    SI, DX
	JEQ     reduce

block:
	MOVO      X0, X2
	PCLMULQDQ $0x00, 48(DI), X0
	PCLMULQDQ $0x11, 48(DI), X2
	PXOR      X2, X0
	MOVOU     (SI), X1
	MOVO      32(DI), X2
	PCMPEQB   X1, X2
	POR       X2, X3
	PSHUFB    (DI), X1
	PXOR      X1, X0
	ADDQ      $16, SI
	CMPQ      SI, DX
	JNE       block

reduce:
	// Times x^16, in 80 bits and then in 64.
	MOVO      X0, X2
	PCLMULQDQ $0x00, 64(DI), X0
	PCLMULQDQ $0x11, 64(DI), X2
	PXOR      X2, X0
	MOVO      X0, X2
	PCLMULQDQ $0x01, 80(DI), X2
	PXOR      X2, X0

	// Barrett's reduction: the quotient, and then what it leaves.
	MOVO      X0, X2
	PSRLQ     $16, X2
	PCLMULQDQ $0x10, 80(DI), X2
	PSRLDQ    $6, X2
	PCLMULQDQ $0x00, 96(DI), X2
	PXOR      X2, X0
	MOVQ      X0, AX
	MOVW      AX, crc+16(FP)
	PMOVMSKB  X3, AX
	TESTL     AX, AX
	SETNE     hasBrace+18(FP)
	RET

// The 16 bytes at offset n reverse the first 16-n bytes of a block, and clear the rest.
DATA constants<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA constants<>+8(SB)/8, $0x0001020304050607
DATA constants<>+16(SB)/8, $-1
DATA constants<>+24(SB)/8, $-1
DATA constants<>+32(SB)/8, $"{{{{{{{{"
DATA constants<>+40(SB)/8, $"{{{{{{{{"
DATA constants<>+48(SB)/8, $0xaefc // x^128 mod P
DATA constants<>+56(SB)/8, $0x650b // x^192 mod P
DATA constants<>+64(SB)/8, $0x1021 // x^16 mod P
DATA constants<>+72(SB)/8, $0xeb23 // x^80 mod P
DATA constants<>+80(SB)/8, $0xb861 // x^64 mod P
DATA constants<>+88(SB)/8, $0x111303471a041 // x^64 div P
DATA constants<>+96(SB)/8, $0x11021
GLOBL constants<>(SB), RODATA|NOPTR, $112 // the linker aligns it by its size, as SSE's operands need
