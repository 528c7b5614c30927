//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

#define STREAMS   DI
#define MATCHES   R8
#define INDEX     R9
#define COUNT     R10 // the number of lanes in use
#define LITERALS  R11 // the end of the literals
#define BIT_COUNT R12
#define BITS      R13 // the bits of the incomplete byte of offsetBits

// The vectors on the stack.
#define LITERAL_STARTS  0
#define LITERAL_LENGTHS 64
#define PAIR_BITS       128
#define PAIR_BIT_COUNTS 192

// APPEND_BYTES appends the low byte of each lane in mask to a stream.
#define APPEND_BYTES(vector, mask, stream, count) \
	VPCOMPRESSD vector, mask, vector          \
	MOVQ        count(STREAMS), BX            \
	VPMOVDB     vector, stream(STREAMS)(BX*1) \
	KMOVW       mask, AX                      \
	POPCNTL     AX, AX                        \
	ADDQ        AX, count(STREAMS)

// APPEND_BITS appends the offset bits of two lanes.
#define APPEND_BITS(pair) \
	MOVQ  BIT_COUNT, BX                          \
	SHRQ  $3, BX                                 \
	MOVL  BIT_COUNT, CX                          \
	ANDL  $7, CX                                 \
	SHLXQ CX, (PAIR_BITS+8*pair)(SP), AX         \
	ORQ   AX, BITS                               \
	MOVQ  BITS, streams_offsetBits(STREAMS)(BX*1) \
	MOVL  (PAIR_BIT_COUNTS+8*pair)(SP), AX       \
	ADDQ  AX, BIT_COUNT                          \
	ADDL  AX, CX                                 \
	ANDL  $-8, CX                                \
	SHRXQ CX, BITS, BITS

#define COPY_LITERAL(lane) \
	MOVL      (LITERAL_STARTS+4*(lane))(SP), AX  \
	VMOVDQU64 (SI)(AX*1), Z0                     \
	VMOVDQU64 Z0, (LITERALS)                     \
	MOVL      (LITERAL_LENGTHS+4*(lane))(SP), AX \
	ADDQ      AX, LITERALS

#define COPY_LITERALS(pair) \
	COPY_LITERAL(2*pair) \
	COPY_LITERAL(2*pair+1)

#define FOR_PAIRS(APPLY) \
	APPLY(0) \
	APPLY(1) \
	APPLY(2) \
	APPLY(3) \
	APPLY(4) \
	APPLY(5) \
	APPLY(6) \
	APPLY(7)

// func addOperations(s *streams, m *matchList, data *byte, index, end int) int
TEXT ·addOperations(SB), NOSPLIT, $256-48
	MOVQ    s+0(FP), STREAMS
	MOVQ    m+8(FP), MATCHES
	MOVQ    data+16(FP), SI
	MOVQ    index+24(FP), INDEX
	MOVQ    streams_literals(STREAMS), LITERALS
	ADDQ    streams_literals+8(STREAMS), LITERALS
	MOVQ    streams_bitCount(STREAMS), BIT_COUNT
	MOVQ    BIT_COUNT, BX
	SHRQ    $3, BX
	MOVL    BIT_COUNT, CX
	ANDL    $7, CX
	BZHIQ   CX, streams_offsetBits(STREAMS)(BX*1), BITS
	FILL_DWORDS(const_maxOperationLength, Z16)
	FILL_DWORDS(const_escapeLength, Z17)
	FILL_DWORDS(1, Z18)
	FILL_DWORDS(2, Z19)
	FILL_DWORDS(28, Z20)
	FILL_QWORDS(0xffffffff, Z21)
	FILL_DWORDS(0xff, Z22)
	FILL_DWORDS(0xff00, Z23)

loop:
	VMOVDQU32    matchList_ends(MATCHES)(INDEX*4), Z1
	VPBROADCASTD streams_position(STREAMS), Z3
	VALIGND      $(const_laneCount-1), Z3, Z1, Z3            // Z3 holds the starts of the literals,
	VPMAXUD      matchList_starts(MATCHES)(INDEX*4), Z3, Z0
	VPSUBD       Z0, Z1, Z1                                  // Z1 the lengths of the matches,
	VPSUBD       Z3, Z0, Z0                                  // and Z0 the lengths of the literals.
	MOVQ         end+32(FP), COUNT
	SUBQ         INDEX, COUNT
	VPMAXUD      Z0, Z1, Z4
	VPCMPUD      $2, Z16, Z4, K1
	CMPQ         COUNT, $const_laneCount
	JLT          selectLanes
	KORTESTW     K1, K1
	JCC          selectLanes
	MOVL         $const_laneCount, COUNT

addLanes:
	VMOVDQU32    matchList_offsets(MATCHES)(INDEX*4), Z2
	VPBROADCASTD streams_lastOffset(STREAMS), Z4
	ADDQ         COUNT, INDEX
	MOVL         (matchList_ends-4)(MATCHES)(INDEX*4), AX
	MOVL         AX, streams_position(STREAMS)
	MOVL         (matchList_offsets-4)(MATCHES)(INDEX*4), AX
	MOVL         AX, streams_lastOffset(STREAMS)
	VMOVDQU32    Z3, LITERAL_STARTS(SP)
	VMOVDQU32    Z0, LITERAL_LENGTHS(SP)
	VALIGND      $(const_laneCount-1), Z4, Z2, Z4
	VPCMPUD      $4, Z4, Z2, K1, K2                          // K2 has the lanes with a new offset,
	VPTESTMD     Z0, Z0, K3                                  // and K3 those with a literal.
	FILL_DWORDS(const_vectorBytes, Z4)
	VPCMPUD      $6, Z4, Z0, K6

	// An offset is a symbol for its length and its first four bits, and the other bits.
	VPLZCNTD  Z2, Z4
	VPSUBD.Z  Z4, Z20, K2, Z4
	VPSRLVD   Z4, Z2, Z5
	VPSLLVD   Z4, Z5, Z6
	VPXORD    Z6, Z2, Z2
	VPSLLD    $3, Z4, Z6
	VPADDD    Z6, Z5, Z5
	APPEND_BYTES(Z5, K2, streams_offsetSymbols, streams_offsetCount)
	VPSRLQ    $32, Z2, Z5
	VPANDQ    Z21, Z4, Z6
	VPSLLVQ   Z6, Z5, Z5
	VPANDQ    Z21, Z2, Z2
	VPORQ     Z5, Z2, Z2
	VMOVDQU64 Z2, PAIR_BITS(SP)
	VPSRLQ    $32, Z4, Z4
	VPADDQ    Z6, Z4, Z4
	VMOVDQU64 Z4, PAIR_BIT_COUNTS(SP)

	// A token has the length of the match, a bit for a literal, and a bit for a repeated offset.
	VPMINUD Z17, Z1, Z4
	VPSLLD  $2, Z4, Z4
	VPORD   Z19, Z4, K3, Z4
	KNOTW   K2, K2
	VPORD   Z18, Z4, K2, Z4
	APPEND_BYTES(Z4, K1, streams_tokens, streams_tokenCount)
	VPMINUD Z17, Z0, Z4
	APPEND_BYTES(Z4, K3, streams_lengths, streams_lengthCount)

	// The escapes of the literal and of the match become the first two bytes of a lane. Z4 marks those that exist.
	VPCMPUD     $5, Z17, Z0, K4
	VPCMPUD     $5, Z17, Z1, K1, K5
	VPSUBD.Z    Z17, Z0, K4, Z0
	VPSUBD      Z17, Z1, Z1
	VPSLLD      $8, Z1, Z1
	VPORD       Z1, Z0, Z0
	VMOVDQA32.Z Z22, K4, Z4
	VPORD       Z23, Z4, K5, Z4
	VPMOVB2M    Z4, K4
	VPCOMPRESSB Z0, K4, Z0
	MOVQ        streams_escapeCount(STREAMS), BX
	VMOVDQU     Y0, streams_escapes(STREAMS)(BX*1)
	KMOVQ       K4, AX
	POPCNTQ     AX, AX
	ADDQ        AX, streams_escapeCount(STREAMS)

	FOR_PAIRS(APPEND_BITS)
	KORTESTW K6, K6
	JNZ      copyLongLiterals
	FOR_PAIRS(COPY_LITERALS)
	JMP      loop

copyLongLiterals:
	XORL DX, DX

nextLiteral:
	MOVL LITERAL_STARTS(SP)(DX*4), AX
	MOVL LITERAL_LENGTHS(SP)(DX*4), CX
	ADDQ SI, AX
	XORL BX, BX

nextVector:
	VMOVDQU64 (AX)(BX*1), Z0
	VMOVDQU64 Z0, (LITERALS)(BX*1)
	ADDQ      $const_vectorBytes, BX
	CMPQ      BX, CX
	JLT       nextVector
	ADDQ      CX, LITERALS
	INCQ      DX
	CMPQ      DX, COUNT
	JNE       nextLiteral
	JMP       loop

selectLanes:
	MASK_FIRST(COUNT, K2)
	KANDW       K1, K2, K1
	KMOVW       K1, BX
	LEAL        1(BX), AX
	ANDNL       BX, AX, AX // AX has the lanes before the first that is absent or too long.
	KMOVW       AX, K1
	VMOVDQA32.Z Z0, K1, Z0
	VMOVDQA32.Z Z3, K1, Z3
	POPCNTL     AX, COUNT
	JNZ         addLanes

	SUBQ streams_literals(STREAMS), LITERALS
	MOVQ LITERALS, streams_literals+8(STREAMS)
	MOVQ BIT_COUNT, streams_bitCount(STREAMS)
	MOVQ INDEX, ret+40(FP)
	VZEROUPPER
	RET
