//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func findShortCodesBMI2(t *entryTable, codes []int64, values []Span) int
TEXT ·findShortCodesBMI2(SB), NOSPLIT, $0-64
	MOVQ t+0(FP), DI
	MOVQ codes_base+8(FP), R8
	MOVQ values_base+32(FP), R9
	MOVQ entryTable_cells(DI), R10
	MOVQ entryTable_cells+8(DI), R11
	DECQ R11
	MOVQ entryTable_keys(DI), R12
	LEAQ ·keyMasks(SB), R13
	XORL SI, SI

nextValue:
	LEAQ       const_prefetchCount(SI), DX
	CMPQ       DX, values_len+40(FP)
	JGE        loadKey
	MOVL       (R9)(DX*8), DX
	ADDQ       entryTable_data(DI), DX
	PREFETCHT0 (DX)
	PREFETCHT0 15(DX)

loadKey:
	MOVL  4(R9)(SI*8), CX
	CMPL  CX, $const_keyBytes
	JCC   stop
	MOVL  (R9)(SI*8), DX
	ADDQ  entryTable_data(DI), DX
	ADDL  CX, CX
	MOVQ  (DX), AX                               // AX and BX become the key.
	MOVQ  8(DX), BX
	ANDQ  (R13)(CX*8), AX
	ANDQ  8(R13)(CX*8), BX
	SHLQ  $55, CX
	ORQ   CX, BX
	MOVQ  entryTable_seed+entryKey_low(DI), DX
	MOVQ  entryTable_seed+entryKey_high(DI), CX
	XORQ  AX, DX
	XORQ  BX, CX
	MULXQ CX, CX, DX
	XORQ  CX, DX
	IMULQ entryTable_seed+entryKey_low(DI), DX
	SHRQ  $32, DX

nextCell:
	ANDL R11, DX
	MOVL (R10)(DX*4), CX
	INCL DX
	SUBL $1, CX
	JCS  stop
	LEAQ (CX)(CX*1), R14
	CMPQ AX, entryKey_low(R12)(R14*8)
	JNE  nextCell
	CMPQ BX, entryKey_high(R12)(R14*8)
	JNE  nextCell
	MOVQ CX, (R8)(SI*8)
	INCQ SI
	CMPQ SI, values_len+40(FP)
	JNE  nextValue

stop:
	MOVQ SI, ret+56(FP)
	RET

// func prefetchValues(data []byte, values []Span)
TEXT ·prefetchValues(SB), NOSPLIT, $0-48
	MOVQ    data_base+0(FP), DX
	MOVQ    values_base+24(FP), SI
	MOVL    $(2*const_prefetchCount), CX
	CMPQ    CX, values_len+32(FP)
	CMOVQGT values_len+32(FP), CX
	JMP     test

loop:
	MOVL       -8(SI)(CX*8), AX
	PREFETCHT0 (DX)(AX*1)
	PREFETCHT0 32(DX)(AX*1)
	DECQ       CX

test:
	CMPQ CX, $const_prefetchCount
	JGT  loop
	RET
