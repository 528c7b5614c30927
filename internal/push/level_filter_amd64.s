//go:build !purego

#include "textflag.h"

#define BROADCAST(value, vector) \
	MOVL $value, AX; \
	VMOVD AX, X0; \
	VPBROADCASTB X0, vector

// func hasFragmentCandidateAVX2(text *byte, positionCount int) bool
TEXT ·hasFragmentCandidateAVX2(SB), NOSPLIT, $0-17
	MOVQ text+0(FP), SI
	MOVQ positionCount+8(FP), DX
	// DX is the start of the last vector, which may overlap the one before it.
	LEAQ -32(SI)(DX*1), DX
	BROADCAST(0x20, Y7) // The case bit
	BROADCAST(0x65, Y8) // e
	BROADCAST(0x76, Y9) // v
	BROADCAST(0x6c, Y10) // l
	BROADCAST(0x69, Y11) // i
	BROADCAST(0x40, Y12) // @
	BROADCAST(0x6d, Y13) // m
	VPXOR Y6, Y6, Y6

loop:
	CMPQ SI, DX
	CMOVQHI DX, SI

	// ev?l or ev??i
	VPOR (SI), Y7, Y0
	VPOR 1(SI), Y7, Y1
	VPOR 4(SI), Y7, Y2
	VPCMPEQB Y0, Y8, Y0
	VPCMPEQB Y1, Y9, Y1
	VPCMPEQB Y2, Y11, Y2
	VPCMPEQB 3(SI), Y10, Y3
	VPAND Y0, Y1, Y0
	VPOR Y2, Y3, Y2
	VPAND Y0, Y2, Y0

	// @l or @m
	VPCMPEQB (SI), Y12, Y1
	VPCMPEQB 1(SI), Y10, Y2
	VPCMPEQB 1(SI), Y13, Y3
	VPOR Y2, Y3, Y2
	VPAND Y1, Y2, Y1

	VPOR Y0, Y1, Y0
	VPOR Y0, Y6, Y6
	CMPQ SI, DX
	LEAQ 32(SI), SI
	JNE loop

	VPTEST Y6, Y6
	SETNE ret+16(FP)
	VZEROUPPER
	RET
