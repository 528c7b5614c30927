//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// func findAnchors(anchors *[batchCapacity]uint16, text []byte) int
TEXT ·findAnchors(SB), NOSPLIT, $0-40
	MOVQ      anchors+0(FP), DI
	MOVQ      text_base+8(FP), SI
	MOVQ      text_len+16(FP), R8
	ADDQ      SI, R8
	FILL_BYTES(0x30, Z8)
	FILL_BYTES(10, Z9)
	FILL_BYTES(0x20, Z10)
	FILL_BYTES(0x61, Z11)
	FILL_BYTES(26, Z12)
	FILL_BYTES(0xc0, Z13)
	FILL_DWORDS(const_vectorBytes*0x10001, Z14)
	VMOVDQU64 ·byteIndexes(SB), Z7
	VPXORD    Z6, Z6, Z6                  // Each word of Z6 is the position of the vector.
	MOVL      $const_maxVectorAnchors, R11
	XORL      R9, R9                      // R9 is 1 if the previous byte belongs to a word.
	XORL      R10, R10                    // R10 counts the anchors.

loop:
	PREFETCHT0 const_batchBytes(SI)

	// A word consists of digits, letters and the first bytes of UTF-8 sequences.
	VMOVDQU64 (SI), Z0
	VPSUBB    Z8, Z0, Z1
	VPCMPUB   $5, Z9, Z1, K1
	VPORD     Z10, Z0, Z1
	VPSUBB    Z11, Z1, Z1
	VPCMPUB   $5, Z12, Z1, K1, K1
	VPCMPUB   $1, Z13, Z0, K1, K1
	KMOVQ     K1, AX
	NOTQ      AX                  // AX has the bytes of words,
	LEAQ      (R9)(AX*2), BX      // and BX those that follow one.
	MOVQ      AX, R9
	SHRQ      $63, R9
	ANDNQ     AX, BX, CX
	MOVQ      AX, DX
	SHRQ      $1, DX
	ORQ       AX, DX
	ANDNQ     BX, DX, DX
	ORQ       DX, CX

	KMOVQ         CX, K1
	VPCOMPRESSB   Z7, K1, Z1
	VPMOVZXBW     Y1, Z1
	VPADDW        Z6, Z1, Z1
	VMOVDQU64     Z1, (DI)(R10*2)
	POPCNTQ       CX, CX
	CMPQ          CX, R11
	CMOVQGT       R11, CX
	ADDQ          CX, R10
	VPADDW        Z14, Z6, Z6
	ADDQ          $const_vectorBytes, SI
	CMPQ          SI, R8
	JNE           loop
	MOVQ          R10, ret+32(FP)
	VZEROUPPER
	RET

#define WINDOW    BX
#define CANDIDATE CX

#define HASH_WINDOW(lane, hash) \
	MOVL  (matcher_windows+4*lane)(DI)(DX*4), hash \
	MOVQ  const_backwardBytes(SI)(hash*1), hash    \
	IMULQ BX, hash                                 \
	SHRXQ CX, hash, hash

#define EXCHANGE_WINDOW(lane, hash) \
	MOVL matcher_table(DI)(hash*4), AX             \
	MOVL AX, (matcher_candidates+4*lane)(DI)(DX*4) \
	MOVL (matcher_windows+4*lane)(DI)(DX*4), AX    \
	MOVL AX, matcher_table(DI)(hash*4)

#define FOR_GROUP(APPLY) \
	APPLY(0, R8)  \
	APPLY(1, R9)  \
	APPLY(2, R10) \
	APPLY(3, R11) \
	APPLY(4, R12) \
	APPLY(5, R13) \
	APPLY(6, R14) \
	APPLY(7, R15)

// func findCandidates(m *matcher, data *byte, anchorCount int)
TEXT ·findCandidates(SB), NOSPLIT, $0-24
	MOVQ         m+0(FP), DI
	MOVQ         data+8(FP), SI
	MOVQ         anchorCount+16(FP), R8
	VPBROADCASTD matcher_batchStart(DI), Z1
	XORL         DX, DX

widenAnchors:
	VPMOVZXWD matcher_anchors(DI)(DX*2), Z0
	VPADDD    Z1, Z0, Z0
	VMOVDQU32 Z0, matcher_windows(DI)(DX*4)
	ADDQ      $const_laneCount, DX
	CMPQ      DX, R8
	JLT       widenAnchors

	// Copies of the last window complete the last group, and do not change the table.
	VPBROADCASTD (matcher_windows-4)(DI)(R8*4), Y0
	VMOVDQU      Y0, matcher_windows(DI)(R8*4)
	MOVQ         matcher_hashShift(DI), CX
	MOVQ         $0x9e3779b97f4a7c15, BX
	SHLQ         $(64-8*const_hashBytes), BX
	XORL         DX, DX
	PCALIGN      $64

loop:
	FOR_GROUP(HASH_WINDOW)
	FOR_GROUP(EXCHANGE_WINDOW)
	ADDQ $8, DX
	CMPQ DX, anchorCount+16(FP)
	JLT  loop
	VZEROUPPER
	RET

// func compareWindows(m *matcher, data *byte, anchorCount, lastWindow int)
TEXT ·compareWindows(SB), NOSPLIT, $0-32
	MOVQ m+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ anchorCount+16(FP), R8
	XORL DX, DX
	PCALIGN $64

loop:
	MOVL      matcher_windows(DI)(DX*4), WINDOW
	MOVL      matcher_candidates(DI)(DX*4), CANDIDATE
	VMOVDQU64 (SI)(WINDOW*1), Z0
	VPCMPB    $4, (SI)(CANDIDATE*1), Z0, K1
	KMOVQ     K1, AX
	MOVQ      AX, matcher_differences(DI)(DX*8)
	CMPQ      AX, $(1<<const_backwardBytes)
	JCS       extendMatch

nextAnchor:
	INCQ DX
	CMPQ DX, R8
	JNE  loop

done:
	VZEROUPPER
	RET

extendMatch:
	MOVQ WINDOW, R13
	CMPQ WINDOW, CANDIDATE // The first window can be its own candidate.
	JEQ  nextAnchor

extendVector:
	ADDQ      $const_vectorBytes, R13
	ADDQ      $const_vectorBytes, CANDIDATE
	CMPQ      R13, lastWindow+24(FP)
	JGT       endMatch
	VMOVDQU64 (SI)(R13*1), Z0
	VPCMPB    $4, (SI)(CANDIDATE*1), Z0, K1
	KMOVQ     K1, AX
	TZCNTQ    AX, AX
	JCS       extendVector
	ADDQ      AX, R13

endMatch:
	LEAQ -const_vectorBytes(R13), AX
	SUBQ WINDOW, AX
	MOVL AX, matcher_extensions(DI)(DX*4)
	SUBQ $(const_resumeBytes+const_backwardBytes), R13
	MOVQ R13, matcher_resumeStart(DI)

skipAnchor:
	INCQ DX
	CMPQ DX, R8
	JEQ  done
	CMPL matcher_windows(DI)(DX*4), R13
	JGE  loop
	MOVQ $-1, matcher_differences(DI)(DX*8)
	JMP  skipAnchor

// MEASURE_RUNS sets backward and forward to the numbers of equal bytes around the anchors of 8 differences.
#define MEASURE_RUNS(offset, backward, forward) \
	VMOVDQU64 (matcher_differences+offset)(DI)(SI*8), forward \
	VPSLLQ    $const_forwardBytes, forward, backward          \
	VPORQ     Z17, backward, backward                         \
	VPLZCNTQ  backward, backward                              \
	VPSHRDQ   $const_backwardBytes, Z18, forward, forward     \
	VPADDQ    Z18, forward, Z7                                \
	VPANDNQ   Z7, forward, forward                            \
	VPOPCNTQ  forward, forward

// EXTEND_MAXIMUM is a step of the prefix maximum of Z3.
#define EXTEND_MAXIMUM(distance) \
	VALIGND $(const_laneCount-distance), Z25, Z3, Z4 \
	VPMAXUD Z4, Z3, Z3

// APPEND_MATCHES appends the lanes in K1 of the starts Z0, the ends Z1 and the offsets Z2 to the DX matches of list.
#define APPEND_MATCHES(list) \
	VPCOMPRESSD Z0, K1, Z0                       \
	VPCOMPRESSD Z1, K1, Z1                       \
	VPCOMPRESSD Z2, K1, Z2                       \
	VMOVDQU32   Z0, matchList_starts(list)(DX*4)  \
	VMOVDQU32   Z1, matchList_ends(list)(DX*4)    \
	VMOVDQU32   Z2, matchList_offsets(list)(DX*4) \
	KMOVW       K1, AX                           \
	POPCNTL     AX, AX                           \
	ADDQ        AX, DX

// func selectMatches(m *matcher, anchorCount int)
TEXT ·selectMatches(SB), NOSPLIT, $0-16
	MOVQ         m+0(FP), DI
	MOVQ         anchorCount+8(FP), R8
	LEAQ         matcher_matches(DI), R9
	VPMOVZXBD    ·byteIndexes(SB), Z16
	VPADDD       Z16, Z16, Z16             // Z16 selects the low halves of 16 quadwords.
	FILL_QWORDS(1<<(const_forwardBytes-1), Z17)
	FILL_QWORDS(-1, Z18)
	FILL_DWORDS(const_minMatchBytes, Z19)
	FILL_DWORDS(const_minOffset, Z20)
	FILL_DWORDS(const_minAdvanceBytes, Z21)
	VPBROADCASTD matcher_maxEnd(DI), Z22
	FILL_DWORDS(const_laneCount-1, Z23)
	FILL_DWORDS(const_backwardBytes, Z24)
	VPXORD       Z25, Z25, Z25
	XORL         SI, SI
	XORL         DX, DX

loop:
	MOVQ      R8, CX
	MASK_FIRST(CX, K1)
	MEASURE_RUNS(0, Z0, Z1)
	MEASURE_RUNS(64, Z2, Z3)
	VPERMT2D  Z2, Z16, Z0
	VPERMT2D  Z3, Z16, Z1
	VPADDD    matcher_extensions(DI)(SI*4), Z1, Z1
	VMOVDQU32 Z25, matcher_extensions(DI)(SI*4)
	VPADDD    Z0, Z1, Z3
	VPCMPUD   $5, Z19, Z3, K1, K1
	VMOVDQU32 matcher_windows(DI)(SI*4), Z3
	VPSUBD    matcher_candidates(DI)(SI*4), Z3, Z2
	VPCMPUD   $5, Z20, Z2, K1, K1
	VPADDD    Z24, Z3, Z3
	VPSUBD    Z0, Z3, Z0
	VPADDD    Z1, Z3, Z1

	VMOVDQA32.Z Z1, K1, Z3
	EXTEND_MAXIMUM(1)
	EXTEND_MAXIMUM(2)
	EXTEND_MAXIMUM(4)
	EXTEND_MAXIMUM(8)
	VPMAXUD   Z22, Z3, Z3
	VALIGND   $(const_laneCount-1), Z22, Z3, Z4
	VPERMD    Z3, Z23, Z22
	VPADDD    Z21, Z4, Z4
	VPCMPUD   $5, Z4, Z1, K1, K1
	APPEND_MATCHES(R9)
	ADDQ      $const_laneCount, SI
	SUBQ      $const_laneCount, R8
	JGT       loop
	VMOVD     X22, matcher_maxEnd(DI)
	MOVQ      DX, matchList_count(R9)
	VZEROUPPER
	RET

// func removeCoveredMatches(m *matchList)
TEXT ·removeCoveredMatches(SB), NOSPLIT, $0-8
	MOVQ   m+0(FP), DI
	MOVQ   matchList_count(DI), R8
	MOVL   $-1, matchList_starts(DI)(R8*4) // The last match stays.
	VPXORD Z5, Z5, Z5                      // Z5 holds the previous ends.
	XORL   SI, SI
	XORL   DX, DX

loop:
	MOVQ      R8, CX
	MASK_FIRST(CX, K1)
	VMOVDQU32 matchList_starts(DI)(SI*4), Z0
	VMOVDQU32 matchList_ends(DI)(SI*4), Z1
	VMOVDQU32 matchList_offsets(DI)(SI*4), Z2
	VALIGND   $(const_laneCount-1), Z5, Z1, Z3
	VMOVDQA32 Z1, Z5
	VPMAXUD   Z0, Z3, Z3
	VPCMPUD   $1, (matchList_starts+4)(DI)(SI*4), Z3, K1, K1
	APPEND_MATCHES(DI)
	ADDQ      $const_laneCount, SI
	SUBQ      $const_laneCount, R8
	JGT       loop
	MOVQ      DX, matchList_count(DI)
	VZEROUPPER
	RET
