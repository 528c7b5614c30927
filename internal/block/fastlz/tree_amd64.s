//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// TRANSLATE_VECTOR stores the elements of the table in Z4 to Z7 for the bytes of Z0.
#define TRANSLATE_VECTOR \
	VPMOVB2M  Z0, K1         \
	VMOVDQA64 Z0, Z1         \
	VPERMI2B  Z5, Z4, Z0     \
	VPERMI2B  Z7, Z6, Z1     \
	VMOVDQU8  Z1, K1, Z0     \
	VMOVDQU64 Z0, (DI)

// func translateBytes(dst *byte, values []byte, table *[256]byte)
TEXT ·translateBytes(SB), NOSPLIT, $0-40
	MOVQ      dst+0(FP), DI
	MOVQ      values_base+8(FP), SI
	MOVQ      values_len+16(FP), CX
	MOVQ      table+32(FP), AX
	VMOVDQU64 (AX), Z4
	VMOVDQU64 64(AX), Z5
	VMOVDQU64 128(AX), Z6
	VMOVDQU64 192(AX), Z7
	JMP       test

loop:
	VMOVDQU64 (SI), Z0
	TRANSLATE_VECTOR
	ADDQ      $const_vectorBytes, SI
	ADDQ      $const_vectorBytes, DI
	SUBQ      $const_vectorBytes, CX

test:
	CMPQ       CX, $const_vectorBytes
	JGT        loop
	MASK_FIRST(CX, K1)
	VMOVDQU8.Z (SI), K1, Z0
	TRANSLATE_VECTOR
	VZEROUPPER
	RET

// PARTITION_VECTOR stores the bytes of Z0 in K1 at R8 and the others at DI, and advances R8. AX becomes the count of the former.
#define PARTITION_VECTOR \
	KMOVQ       K1, AX     \
	MOVQ        AX, (R9)   \
	KNOTQ       K1, K2     \
	VMOVDQA64   Z0, Z1     \
	VPCOMPRESSB Z1, K1, Z1 \
	VPCOMPRESSB Z0, K2, Z0 \
	VMOVDQU64   Z1, (R8)   \
	VMOVDQU64   Z0, (DI)   \
	POPCNTQ     AX, AX     \
	ADDQ        AX, R8

// func partitionBytes(values []byte, right, bitmap *byte, threshold byte) int
TEXT ·partitionBytes(SB), NOSPLIT, $0-56
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVQ         right+24(FP), R8
	MOVQ         bitmap+32(FP), R9
	VPBROADCASTB threshold+40(FP), Z4
	MOVQ         SI, DI
	JMP          test

loop:
	VMOVDQU64 (SI), Z0
	VPCMPUB   $5, Z4, Z0, K1
	PARTITION_VECTOR
	SUBQ      $const_vectorBytes, AX
	SUBQ      AX, DI
	ADDQ      $8, R9
	ADDQ      $const_vectorBytes, SI
	SUBQ      $const_vectorBytes, CX

test:
	CMPQ      CX, $const_vectorBytes
	JGT       loop
	MASK_FIRST(CX, K1)
	VMOVDQU64 (SI), Z0
	VPCMPUB   $5, Z4, Z0, K1, K1
	PARTITION_VECTOR
	SUBQ      right+24(FP), R8
	MOVQ      R8, ret+48(FP)
	VZEROUPPER
	RET

#define CODE_BITS  R8
#define LANE_COUNT R9

// func packCodes(dst *byte, ranks []byte, codeBits int, firstRank byte)
TEXT ·packCodes(SB), NOSPLIT, $0-41
	MOVQ         dst+0(FP), DI
	MOVQ         ranks_base+8(FP), SI
	MOVQ         ranks_len+16(FP), R10
	MOVQ         codeBits+32(FP), CODE_BITS
	VPBROADCASTB firstRank+40(FP), Z7
	FILL_DWORDS(0x00ff00ff, Z8)
	MOVL         $64, LANE_COUNT

	// A block has 8 rows of LANE_COUNT codes. Z2 and Z3 hold the pending bits of the even and the odd lanes, and CX their number.
nextBlock:
	LEAQ   (LANE_COUNT*8), BX
	CMPQ   R10, BX
	JLT    nextLaneCount
	SUBQ   BX, R10
	ADDQ   SI, BX
	VPXORD Z2, Z2, Z2
	VPXORD Z3, Z3, Z3
	XORL   CX, CX

nextRow:
	VMOVDQU64  (SI), Z0
	VPSUBB     Z7, Z0, Z0
	VPSRLW     $8, Z0, Z1
	VPANDD     Z8, Z0, Z0
	VMOVD      CX, X4
	VPSLLW     X4, Z0, Z0
	VPSLLW     X4, Z1, Z1
	VPORD      Z0, Z2, Z2
	VPORD      Z1, Z3, Z3
	VPSLLW     $8, Z3, Z0
	VPTERNLOGD $0xf8, Z8, Z2, Z0  // Z0 |= Z2 & Z8
	VMOVDQU64  Z0, (DI)
	ADDL       CODE_BITS, CX
	MOVL       CX, AX
	ANDL       $8, AX
	ANDL       $7, CX
	VMOVD      AX, X4
	VPSRLW     X4, Z2, Z2
	VPSRLW     X4, Z3, Z3
	IMULQ      LANE_COUNT, AX
	SHRQ       $3, AX
	ADDQ       AX, DI
	ADDQ       LANE_COUNT, SI
	CMPQ       SI, BX
	JNE        nextRow
	JMP        nextBlock

nextLaneCount:
	SHRQ $2, LANE_COUNT
	CMPQ LANE_COUNT, $16
	JEQ  nextBlock

	// The remaining codes form one string of bits.
	MOVL  $0xff, AX
	BZHIL CODE_BITS, AX, AX
	MOVQ  $0x0101010101010101, DX
	IMULQ AX, DX
	JMP   test

nextWord:
	VMOVQ  (SI), X0
	VPSUBB X7, X0, X0
	VMOVQ  X0, AX
	PEXTQ  DX, AX, AX
	MOVQ   AX, (DI)
	ADDQ   CODE_BITS, DI
	ADDQ   $8, SI
	SUBQ   $8, R10

test:
	TESTQ R10, R10
	JGT   nextWord
	VZEROUPPER
	RET
