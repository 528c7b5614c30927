//go:build !purego

#include "textflag.h"

// CLASSIFY writes 32 bits of both masks of a chunk. Adding Y1 maps the lowercase letters to the 26 smallest signed bytes.
#define CLASSIFY(input, output) \
	VMOVDQU   input(SI), Y3      \
	VPCMPEQB  Y0, Y3, Y4         \
	VPOR      Y0, Y3, Y3         \
	VPADDB    Y1, Y3, Y3         \
	VPCMPGTB  Y3, Y2, Y3         \
	VPOR      Y4, Y3, Y3         \
	VPMOVMSKB Y4, AX             \
	VPMOVMSKB Y3, BX             \
	MOVL      AX, output(DI)     \
	MOVL      BX, (output+8)(DI)

// func classifyChunksAVX2(masks []chunkMasks, text []byte)
TEXT ·classifyChunksAVX2(SB), NOSPLIT, $0-48
	MOVQ         masks_base+0(FP), DI
	MOVQ         masks_len+8(FP), CX
	MOVQ         text_base+24(FP), SI
	MOVL         $0x20, AX
	VMOVD        AX, X0
	VPBROADCASTB X0, Y0
	MOVL         $(0x80-0x61), AX
	VMOVD        AX, X1
	VPBROADCASTB X1, Y1
	MOVL         $(0x80+26), AX
	VMOVD        AX, X2
	VPBROADCASTB X2, Y2

loop:
	CLASSIFY(0, 0)
	CLASSIFY(32, 4)
	ADDQ $56, SI
	ADDQ $16, DI
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET
