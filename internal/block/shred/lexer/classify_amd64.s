//go:build !purego

#include "textflag.h"

// CLASSIFY stores at R8 which bytes of Y10 are in the set of table, and advances R8 to the next bitmap.
#define CLASSIFY(table) \
	VPSHUFB   Y10, table, Y12 \
	VPAND     Y11, Y12, Y12   \
	VPCMPEQB  Y11, Y12, Y12   \
	VPMOVMSKB Y12, AX         \
	MOVL      AX, (R8)        \
	ADDQ      DX, R8

// func classifyBytesAVX2(bitmaps, data *byte, length int, tables *[setCount + 1][16]byte, sets Sets)
TEXT ·classifyBytesAVX2(SB), NOSPLIT, $0-33
	MOVQ           bitmaps+0(FP), DI
	MOVQ           data+8(FP), SI
	MOVQ           length+16(FP), CX
	MOVQ           tables+24(FP), BX
	MOVQ           CX, DX
	SHRQ           $3, DX            // DX is the length of a bitmap.
	MOVQ           $15, AX
	VMOVQ          AX, X9
	VPBROADCASTB   X9, Y9
	VBROADCASTI128 0(BX), Y0
	VBROADCASTI128 16(BX), Y1
	VBROADCASTI128 32(BX), Y2
	VBROADCASTI128 48(BX), Y3
	VBROADCASTI128 64(BX), Y4
	VBROADCASTI128 80(BX), Y5
	VBROADCASTI128 96(BX), Y6
	VBROADCASTI128 112(BX), Y7
	VBROADCASTI128 128(BX), Y8

loop:
	PREFETCHT0 2048(SI)

	VMOVDQU (SI), Y10
	VPSRLW  $4, Y10, Y11
	VPAND   Y9, Y11, Y11
	VPSHUFB Y11, Y8, Y11 // Y11 holds the bit of each high nibble.
	LEAQ    (DI)(DX*4), R8
	CLASSIFY(Y4)
	CLASSIFY(Y5)
	CMPB    sets+32(FP), $0
	JNE     fieldSets
	CLASSIFY(Y6)
	CLASSIFY(Y7)
	JMP     next

fieldSets:
	MOVQ DI, R8
	CLASSIFY(Y0)
	CLASSIFY(Y1)
	CLASSIFY(Y2)
	CLASSIFY(Y3)

next:
	ADDQ    $32, SI
	ADDQ    $4, DI
	SUBQ    $32, CX
	JGT     loop
	VZEROUPPER
	RET
