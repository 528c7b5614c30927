//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// A lane has the address of its next bit on the stack, and the bits from there on in a register.
#define FOR_LANES(APPLY, index) \
	APPLY(0, R8, index)  \
	APPLY(1, R9, index)  \
	APPLY(2, R10, index) \
	APPLY(3, R11, index) \
	APPLY(4, R12, index) \
	APPLY(5, R13, index) \
	APPLY(6, R14, index) \
	APPLY(7, BX, index)

#define BEGIN_LANE(lane, word, index) \
	MOVQ (8*lane)(CX), word \
	SHLQ $3, word           \
	MOVQ word, (8*lane)(SP) \
	MOVL $1, word

// The lowest set bit of a word is a marker. Its index is the number of consumed bits.
#define REFILL_WORD(lane, word, index) \
	TZCNTQ word, AX           \
	ADDQ   (8*lane)(SP), AX   \
	MOVQ   AX, word           \
	ANDQ   $-8, word          \
	MOVQ   word, (8*lane)(SP) \
	SUBQ   word, AX           \
	SHRQ   $3, word           \
	MOVQ   (word), word       \
	BSWAPQ word               \
	ORQ    $1, word           \
	SHLXQ  AX, word, word

#define DECODE_SYMBOL(lane, word, index) \
	SHRXQ   DX, word, AX   \
	MOVWLZX (SI)(AX*2), AX \
	SHLXQ   AX, word, word \
	MOVB    AH, (lane*const_segmentSymbols+index)(DI)

// func decodeSegmentsBMI2(dst *segmentGroup, sources *[parallelSegments]*segmentBytes, table *codeTable, tableBits int)
TEXT ·decodeSegmentsBMI2(SB), NOSPLIT, $64-32
	MOVQ dst+0(FP), DI
	MOVQ sources+8(FP), CX
	MOVQ table+16(FP), SI
	MOVQ $64, DX
	SUBQ tableBits+24(FP), DX
	FOR_LANES(BEGIN_LANE, 0)
	LEAQ const_segmentSymbols(DI), CX

loop:
	FOR_LANES(REFILL_WORD, 0)
	FOR_LANES(DECODE_SYMBOL, 0)
	FOR_LANES(DECODE_SYMBOL, 1)
	FOR_LANES(DECODE_SYMBOL, 2)
	FOR_LANES(DECODE_SYMBOL, 3)
	FOR_LANES(DECODE_SYMBOL, 4)
	ADDQ $const_wordSymbols, DI
	CMPQ DI, CX
	JNE  loop
	RET
