//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func decodeShortElements(dst, block []byte, written, read int) (nextWritten, nextRead int)
TEXT ·decodeShortElements(SB), NOSPLIT, $0-80
	MOVQ dst_base+0(FP), R8
	MOVQ dst_len+8(FP), R10
	MOVQ block_base+24(FP), R12
	MOVQ block_len+32(FP), R9
	MOVQ written+48(FP), DI
	MOVQ read+56(FP), SI
	ADDQ R8, DI
	ADDQ R12, SI
	// R9 and R10 are the last addresses with 64 bytes. They are negative for a nil slice, so comparisons are signed.
	LEAQ -64(R12)(R9*1), R9
	LEAQ -64(R8)(R10*1), R10
	LEAQ ·snappyTags(SB), R13
	PCALIGN $32

loop:
	CMPQ SI, R9
	JGE  done
	CMPQ DI, R10
	JGT  done

	// AX is the tag, BX the offset and CX the length.
	MOVBLZX (SI), AX
	MOVWLZX 1(SI), BX
	ANDW    snappyTag_offsetMask(R13)(AX*8), BX
	ORW     snappyTag_offsetBits(R13)(AX*8), BX
	MOVBLZX snappyTag_length(R13)(AX*8), CX
	CMPQ    BX, CX
	JLT     done

	// DX is the source.
	MOVQ    DI, DX
	SUBQ    BX, DX
	CMPQ    DX, R8
	JLT     done
	LEAQ    1(SI), R11
	TESTB   $3, AX
	CMOVQEQ R11, DX

	VMOVDQU (DX), Y0
	VMOVDQU 32(DX), Y1
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	MOVBLZX snappyTag_encodedBytes(R13)(AX*8), AX
	ADDQ    AX, SI
	ADDQ    CX, DI
	JMP     loop

done:
	SUBQ R8, DI
	SUBQ R12, SI
	MOVQ DI, nextWritten+64(FP)
	MOVQ SI, nextRead+72(FP)
	VZEROUPPER
	RET
