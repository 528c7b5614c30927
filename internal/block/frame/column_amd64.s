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

// UPDATE_EXTREMES includes the four values at offset(SI) in minima and maxima.
#define UPDATE_EXTREMES(offset, minima, maxima) \
	VMOVDQU   offset(SI), Y4         \
	VPCMPGTQ  Y4, minima, Y5         \
	VPCMPGTQ  maxima, Y4, Y6         \
	VBLENDVPD Y5, Y4, minima, minima \
	VBLENDVPD Y6, Y4, maxima, maxima

// func findExtremesAVX2(extremes *[vectorValues]int64, values []int64)
TEXT ·findExtremesAVX2(SB), NOSPLIT, $0-32
	MOVQ    extremes+0(FP), DI
	MOVQ    values_base+8(FP), SI
	MOVQ    values_len+16(FP), CX
	VMOVDQU (SI), Y0
	VMOVDQU Y0, Y1
	VMOVDQU Y0, Y2
	VMOVDQU Y0, Y3

loop:
	UPDATE_EXTREMES(0, Y0, Y1)
	UPDATE_EXTREMES(32, Y2, Y3)
	ADDQ    $64, SI
	SUBQ    $8, CX
	JNZ     loop
	VMOVDQU Y0, 0(DI)
	VMOVDQU Y1, 32(DI)
	VMOVDQU Y2, 64(DI)
	VMOVDQU Y3, 96(DI)
	VZEROUPPER
	RET

// EXTRACT_BYTES sets target to the bytes of the plane for the four values at offset(SI), as 64-bit integers.
#define EXTRACT_BYTES(offset, target) \
	VPADDQ  offset(SI), Y4, target \
	VPSRLVQ Y5, target, target     \
	VPAND   Y6, target, target

// func extractPlaneAVX2(plane []byte, values *int64, minimum int64, shift int)
TEXT ·extractPlaneAVX2(SB), NOSPLIT, $0-48
	MOVQ         plane_base+0(FP), DI
	MOVQ         plane_len+8(FP), CX
	MOVQ         values+24(FP), SI
	MOVQ         minimum+32(FP), AX
	NEGQ         AX
	VMOVQ        AX, X4
	VPBROADCASTQ X4, Y4
	VPBROADCASTQ shift+40(FP), Y5
	VPCMPEQB     Y6, Y6, Y6
	VPSRLQ       $56, Y6, Y6

loop:
	EXTRACT_BYTES(0, Y0)
	EXTRACT_BYTES(32, Y1)
	EXTRACT_BYTES(64, Y2)
	EXTRACT_BYTES(96, Y3)
	VPACKUSDW    Y1, Y0, Y0
	VPACKUSDW    Y3, Y2, Y2
	VPACKUSDW    Y2, Y0, Y0
	VPACKUSWB    Y0, Y0, Y0 // The halves of Y0 hold alternate pairs of bytes.
	VEXTRACTI128 $1, Y0, X1
	VPUNPCKLWD   X1, X0, X0
	VMOVDQU      X0, (DI)
	ADDQ         $128, SI
	ADDQ         $16, DI
	SUBQ         $16, CX
	JNZ          loop
	VZEROUPPER
	RET

#define INSERT_SYMBOL(lane) \
	MOVL    (4*lane)(DX)(BX*4), AX \
	VPINSRB $lane, (SI)(AX*1), X0, X0

// func addSymbols32AVX2(values *uint32, symbols []byte, indexes []uint32, shift int) int
TEXT ·addSymbols32AVX2(SB), NOSPLIT, $0-72
	MOVQ         values+0(FP), DI
	MOVQ         symbols_base+8(FP), SI
	MOVQ         symbols_len+16(FP), AX
	MOVQ         indexes_base+32(FP), DX
	MOVQ         indexes_len+40(FP), CX
	VMOVQ        shift+56(FP), X3
	DECQ         AX
	VMOVQ        AX, X4
	VPBROADCASTD X4, Y4                   // Y4 holds the greatest valid index.
	MOVQ         $0x0706050403020100, AX
	VMOVQ        AX, X5
	VPMOVZXBD    X5, Y5
	XORL         BX, BX

loop:
	VMOVDQU      (DX)(BX*4), Y1
	VPMAXUD      Y4, Y1, Y2
	VPXOR        Y4, Y2, Y2
	VPTEST       Y2, Y2
	JNZ          stop
	VPBROADCASTD X1, Y2
	VPADDD       Y5, Y2, Y2
	VPXOR        Y1, Y2, Y2
	VPTEST       Y2, Y2
	JNZ          scattered
	MOVL         (DX)(BX*4), AX           // Consecutive indexes need one load.
	VPMOVZXBD    (SI)(AX*1), Y0

add:
	VPSLLD  X3, Y0, Y0
	VPADDD  (DI)(BX*4), Y0, Y0
	VMOVDQU Y0, (DI)(BX*4)
	ADDQ    $8, BX
	CMPQ    BX, CX
	JLT     loop

stop:
	MOVQ BX, ret+64(FP)
	VZEROUPPER
	RET

scattered:
	VPXOR X0, X0, X0
	INSERT_SYMBOL(0)
	INSERT_SYMBOL(1)
	INSERT_SYMBOL(2)
	INSERT_SYMBOL(3)
	INSERT_SYMBOL(4)
	INSERT_SYMBOL(5)
	INSERT_SYMBOL(6)
	INSERT_SYMBOL(7)
	VPMOVZXBD X0, Y0
	JMP       add
