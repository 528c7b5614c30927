//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// COPY_REST copies the bytes from offset 32 to offset CX from SI to DI, and less than paddingBytes more.
#define COPY_REST(loop) \
	MOVL    $32, AX           \
loop:                         \
	VMOVDQU (SI)(AX*1), Y0    \
	VMOVDQU 32(SI)(AX*1), Y1  \
	VMOVDQU Y0, (DI)(AX*1)    \
	VMOVDQU Y1, 32(DI)(AX*1)  \
	ADDQ    $64, AX           \
	CMPQ    AX, CX            \
	JLT     loop

// func concatenatePartsAVX2(data []byte, position int, spans []Span, parts []part) int
TEXT ·concatenatePartsAVX2(SB), NOSPLIT, $0-88
	MOVQ   data_base+0(FP), R8
	MOVQ   position+24(FP), R13             // R13 is the start of the current string.
	LEAQ   (R8)(R13*1), DI
	MOVQ   spans_base+32(FP), R9
	MOVQ   parts_base+56(FP), R10
	MOVQ   parts_len+64(FP), R11
	IMUL3Q $part__size, R11, R11
	ADDQ   R10, R11
	XORL   DX, DX                           // DX is the index of the current string.
	MOVQ   parts_len+64(FP), AX
	ADDQ   part_literal+8(R10), AX
	CMPQ   AX, $1
	JEQ    onlyValues

nextString:
	MOVQ R10, BX

nextPart:
	MOVQ    part_literal(BX), SI
	MOVQ    part_literal+8(BX), CX
	VMOVDQU (SI), Y0
	VMOVDQU Y0, (DI)
	CMPQ    CX, $32
	JGT     longLiteral

copyValue:
	ADDQ    CX, DI
	MOVQ    part_values+batch_spans(BX), AX
	MOVL    0(AX)(DX*8), SI
	MOVL    4(AX)(DX*8), CX
	ADDQ    part_values+batch_data(BX), SI
	VMOVDQU (SI), Y0
	VMOVDQU Y0, (DI)
	CMPQ    CX, $32
	JGT     longValue

endPart:
	ADDQ CX, DI
	ADDQ $part__size, BX
	CMPQ BX, R11
	JNE  nextPart

	MOVQ DI, AX
	SUBQ R8, AX
	MOVQ AX, CX
	SUBQ R13, CX
	MOVL R13, 0(R9)(DX*8)
	MOVL CX, 4(R9)(DX*8)
	MOVQ AX, R13
	INCQ DX
	CMPQ DX, spans_len+40(FP)
	JNE  nextString

done:
	MOVQ R13, ret+80(FP)
	VZEROUPPER
	RET

onlyValues:
	MOVQ part_values+batch_spans(R10), BX
	MOVQ part_values+batch_data(R10), R10
	MOVQ spans_len+40(FP), R11

nextValue:
	MOVL    0(BX)(DX*8), SI
	MOVL    4(BX)(DX*8), CX
	VMOVDQU (R10)(SI*1), Y0
	VMOVDQU 32(R10)(SI*1), Y1
	VMOVDQU Y0, (R8)(R13*1)
	VMOVDQU Y1, 32(R8)(R13*1)
	CMPQ    CX, $64
	JGT     longOnlyValue

endValue:
	MOVL R13, 0(R9)(DX*8)
	MOVL CX, 4(R9)(DX*8)
	ADDQ CX, R13
	INCQ DX
	CMPQ DX, R11
	JNE  nextValue
	JMP  done

longOnlyValue:
	ADDQ R10, SI
	LEAQ (R8)(R13*1), DI
	COPY_REST(onlyValueLoop)
	JMP  endValue

longLiteral:
	COPY_REST(literalLoop)
	JMP copyValue

longValue:
	COPY_REST(valueLoop)
	JMP endPart

// func sumLengthsAVX2(values []Span) int
TEXT ·sumLengthsAVX2(SB), NOSPLIT, $0-32
	MOVQ  values_base+0(FP), SI
	MOVQ  values_len+8(FP), CX
	VPXOR Y0, Y0, Y0

loop:
	VMOVDQU      -32(SI)(CX*8), Y1
	VPSRLQ       $32, Y1, Y1
	VPADDQ       Y1, Y0, Y0
	SUBQ         $const_laneCount, CX
	JNZ          loop
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, ret+24(FP)
	VZEROUPPER
	RET

// func addOffsetAVX2(dst []uint32, values *uint32, offset uint32)
TEXT ·addOffsetAVX2(SB), NOSPLIT, $0-36
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), CX
	MOVQ         values+24(FP), SI
	VBROADCASTSS offset+32(FP), Y1

loop:
	VPADDD  -32(SI)(CX*4), Y1, Y0
	VMOVDQU Y0, -32(DI)(CX*4)
	SUBQ    $8, CX
	CMPQ    CX, $8
	JGT     loop
	VPADDD  (SI), Y1, Y0
	VMOVDQU Y0, (DI)
	VZEROUPPER
	RET

// func gatherWithPrefetch(dst, spans []Span, indexes []uint32) int
TEXT ·gatherWithPrefetch(SB), NOSPLIT, $0-80
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ spans_base+24(FP), SI
	MOVQ spans_len+32(FP), R8
	MOVQ indexes_base+48(FP), BX
	XORL DX, DX
	PCALIGN $64

loop:
	MOVL       (4*const_gatherDistance)(BX)(DX*4), AX
	PREFETCHT0 (SI)(AX*8)
	MOVL       (BX)(DX*4), AX
	CMPQ       AX, R8
	JCC        done
	MOVQ       (SI)(AX*8), AX
	MOVQ       AX, (DI)(DX*8)
	INCQ       DX
	CMPQ       DX, CX
	JNE        loop

done:
	MOVQ DX, ret+72(FP)
	RET
