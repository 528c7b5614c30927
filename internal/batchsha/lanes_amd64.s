//go:build !purego

#include "textflag.h"

// Z0 to Z15 hold the last 16 words of the message schedule, and Z16 to Z23 the working variables a to h.
#define STATES    DI
#define BLOCKS    SI
#define OFFSETS   DX
#define CONSTANTS BX

// The truth tables of VPTERNLOGD.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

#define FOR_WORDS(APPLY) \
	APPLY(0, Z0); APPLY(1, Z1); APPLY(2, Z2); APPLY(3, Z3) \
	APPLY(4, Z4); APPLY(5, Z5); APPLY(6, Z6); APPLY(7, Z7) \
	APPLY(8, Z8); APPLY(9, Z9); APPLY(10, Z10); APPLY(11, Z11) \
	APPLY(12, Z12); APPLY(13, Z13); APPLY(14, Z14); APPLY(15, Z15)

#define FOR_VARIABLES(APPLY) \
	APPLY(0, Z16); APPLY(1, Z17); APPLY(2, Z18); APPLY(3, Z19) \
	APPLY(4, Z20); APPLY(5, Z21); APPLY(6, Z22); APPLY(7, Z23)

#define LOAD_BLOCK(lane, words) \
	MOVQ      (8*lane)(OFFSETS), AX \
	VMOVDQU32 (BLOCKS)(AX*1), words \
	VPSHUFB   Z16, words, words

#define INTERLEAVE(first, second, low, high) \
	VMOVDQU32 ·interleaveIndexes(SB), low     \
	VMOVDQU32 ·interleaveIndexes+64(SB), high \
	VPERMI2D  second, first, low              \
	VPERMI2D  second, first, high

// Four passes that interleave the two halves of 16 vectors transpose them.
#define INTERLEAVE_TWICE \
	INTERLEAVE(Z0, Z8, Z16, Z17) \
	INTERLEAVE(Z1, Z9, Z18, Z19) \
	INTERLEAVE(Z2, Z10, Z20, Z21) \
	INTERLEAVE(Z3, Z11, Z22, Z23) \
	INTERLEAVE(Z4, Z12, Z24, Z25) \
	INTERLEAVE(Z5, Z13, Z26, Z27) \
	INTERLEAVE(Z6, Z14, Z28, Z29) \
	INTERLEAVE(Z7, Z15, Z30, Z31) \
	INTERLEAVE(Z16, Z24, Z0, Z1) \
	INTERLEAVE(Z17, Z25, Z2, Z3) \
	INTERLEAVE(Z18, Z26, Z4, Z5) \
	INTERLEAVE(Z19, Z27, Z6, Z7) \
	INTERLEAVE(Z20, Z28, Z8, Z9) \
	INTERLEAVE(Z21, Z29, Z10, Z11) \
	INTERLEAVE(Z22, Z30, Z12, Z13) \
	INTERLEAVE(Z23, Z31, Z14, Z15)

#define LOAD_VARIABLE(index, variable) VMOVDQU32 (64*index)(STATES), variable

#define ADD_TO_STATE(index, variable) \
	VPADDD    (64*index)(STATES), variable, variable \
	VMOVDQU32 variable, (64*index)(STATES)

// ADD_SIGMA adds to sum the exclusive or of two rotations of value, and of its rotation or shift by LAST.
#define ADD_SIGMA(value, first, second, LAST, third, sum) \
	VPRORD     $first, value, Z24  \
	VPRORD     $second, value, Z25 \
	LAST       $third, value, Z26  \
	VPTERNLOGD XOR3, Z26, Z25, Z24 \
	VPADDD     Z24, sum, sum

#define ADD_FUNCTION(table, x, y, z, sum) \
	VMOVDQA32  x, Z27           \
	VPTERNLOGD table, z, y, Z27 \
	VPADDD     Z27, sum, sum

#define ROUND(index, a, b, c, d, e, f, g, h, w0, w1, w9, w14) \
	VPADDD.BCST (4*index)(CONSTANTS), w0, Z28 \
	VPADDD      Z28, h, h                     \
	ADD_FUNCTION(CHOOSE, e, f, g, h)          \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h)        \
	VPADDD      h, d, d                       \
	ADD_FUNCTION(MAJORITY, a, b, c, h)        \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// ROUND_AND_SCHEDULE also replaces w0 with the word that is due 16 rounds later.
#define ROUND_AND_SCHEDULE(index, a, b, c, d, e, f, g, h, w0, w1, w9, w14) \
	ROUND(index, a, b, c, d, e, f, g, h, w0, w1, w9, w14) \
	VPADDD w9, w0, w0                                     \
	ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w0)                   \
	ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w0)

#define FOR_ROUNDS(APPLY) \
	APPLY(0, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z0, Z1, Z9, Z14) \
	APPLY(1, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z1, Z2, Z10, Z15) \
	APPLY(2, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z2, Z3, Z11, Z0) \
	APPLY(3, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z3, Z4, Z12, Z1) \
	APPLY(4, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z4, Z5, Z13, Z2) \
	APPLY(5, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z5, Z6, Z14, Z3) \
	APPLY(6, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z6, Z7, Z15, Z4) \
	APPLY(7, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z7, Z8, Z0, Z5) \
	APPLY(8, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z8, Z9, Z1, Z6) \
	APPLY(9, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z9, Z10, Z2, Z7) \
	APPLY(10, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z10, Z11, Z3, Z8) \
	APPLY(11, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z11, Z12, Z4, Z9) \
	APPLY(12, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z12, Z13, Z5, Z10) \
	APPLY(13, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z13, Z14, Z6, Z11) \
	APPLY(14, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z14, Z15, Z7, Z12) \
	APPLY(15, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z15, Z0, Z8, Z13)

// func hashBlocks(states *laneStates, blocks *byte, offsets *[laneCount]int)
TEXT ·hashBlocks(SB), NOSPLIT, $0-24
	MOVQ            states+0(FP), STATES
	MOVQ            blocks+8(FP), BLOCKS
	MOVQ            offsets+16(FP), OFFSETS
	LEAQ            ·roundConstants(SB), CONSTANTS
	VBROADCASTI32X4 ·byteSwapIndexes(SB), Z16
	FOR_WORDS(LOAD_BLOCK)
	INTERLEAVE_TWICE
	INTERLEAVE_TWICE
	FOR_VARIABLES(LOAD_VARIABLE)
	MOVL            $3, CX

loop:
	FOR_ROUNDS(ROUND_AND_SCHEDULE)
	ADDQ $64, CONSTANTS
	DECL CX
	JNZ  loop
	FOR_ROUNDS(ROUND)
	FOR_VARIABLES(ADD_TO_STATE)
	VZEROUPPER
	RET
