//go:build !purego

#include "textflag.h"

// func LoadBytes(data []byte)
TEXT ·LoadBytes(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI
	JMP  test

loop:
	PREFETCHT0 (SI)
	ADDQ       $64, SI

test:
	CMPQ SI, CX
	JCS  loop
	RET
