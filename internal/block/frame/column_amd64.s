//go:build !purego

#include "textflag.h"

// ADD_VECTOR widens the bytes at sourceOffset(SI), shifts them by X1, and adds them to the values at offset(DI).
#define ADD_VECTOR(WIDEN, SHIFT, ADD, sourceOffset, offset) \
	WIDEN   sourceOffset(SI), Y0 \
	SHIFT   X1, Y0, Y0           \
	ADD     offset(DI), Y0, Y0   \
	VMOVDQU Y0, offset(DI)

// func addPlane32AVX2(values *uint32, plane []byte, shift int)
TEXT ·addPlane32AVX2(SB), NOSPLIT, $0-40
	MOVQ  values+0(FP), DI
	MOVQ  plane_base+8(FP), SI
	MOVQ  plane_len+16(FP), CX
	VMOVQ shift+32(FP), X1

loop:
	ADD_VECTOR(VPMOVZXBD, VPSLLD, VPADDD, 0, 0)
	ADD_VECTOR(VPMOVZXBD, VPSLLD, VPADDD, 8, 32)
	ADDQ $16, SI
	ADDQ $64, DI
	SUBQ $16, CX
	JNZ  loop
	VZEROUPPER
	RET

// func addPlane64AVX2(values *int64, plane []byte, shift int)
TEXT ·addPlane64AVX2(SB), NOSPLIT, $0-40
	MOVQ  values+0(FP), DI
	MOVQ  plane_base+8(FP), SI
	MOVQ  plane_len+16(FP), CX
	VMOVQ shift+32(FP), X1

loop:
	ADD_VECTOR(VPMOVZXBQ, VPSLLQ, VPADDQ, 0, 0)
	ADD_VECTOR(VPMOVZXBQ, VPSLLQ, VPADDQ, 4, 32)
	ADD_VECTOR(VPMOVZXBQ, VPSLLQ, VPADDQ, 8, 64)
	ADD_VECTOR(VPMOVZXBQ, VPSLLQ, VPADDQ, 12, 96)
	ADDQ $16, SI
	ADDQ $128, DI
	SUBQ $16, CX
	JNZ  loop
	VZEROUPPER
	RET
