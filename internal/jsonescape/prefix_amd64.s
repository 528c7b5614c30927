//go:build !purego

#include "textflag.h"

// func decodePrefixAVX512(dst, text []byte) (written, read int)
TEXT ·decodePrefixAVX512(SB), NOSPLIT, $0-64
	MOVQ         dst_base+0(FP), DI
	MOVQ         text_base+24(FP), SI
	MOVQ         text_len+32(FP), R8
	LEAQ         -64(SI)(R8*1), R8
	MOVQ         $0xaaaaaaaaaaaaaaaa, R9
	MOVL         $0x5c, AX
	VPBROADCASTB AX, Z4
	MOVL         $0x22, AX
	VPBROADCASTB AX, Z5
	VMOVDQU64    ·shortEscapes(SB), Z6
	VMOVDQU64    ·shortEscapes+64(SB), Z7

loop:
	CMPQ      SI, R8
	JGT       done
	VMOVDQU64 (SI), Z0
	VPCMPEQB  Z4, Z0, K1
	VPCMPEQB  Z5, Z0, K2
	VPMOVB2M  Z0, K3
	KNOTQ     K3, K3
	VMOVDQA64 Z0, Z1
	VPERMI2B  Z7, Z6, Z1
	VPTESTMB  Z1, Z1, K3, K3 // K3 has the letters of short escapes, and Z1 their values.

	// The borrow of a subtraction finds every second backslash of each run. AX becomes those, and BX the bytes after them.
	KMOVQ K1, BX
	LEAQ  (BX)(BX*1), AX
	ORQ   R9, AX
	SUBQ  BX, AX
	XORQ  R9, AX
	ANDQ  BX, AX
	LEAQ  (AX)(AX*1), BX

	// CX has the closing quotes, and the escapes that are not short or that end in the next vector.
	KMOVQ K2, CX
	ANDNQ CX, BX, CX
	KMOVQ K3, DX
	SHRQ  $1, DX
	ANDNQ AX, DX, DX
	ORQ   DX, CX

	KMOVQ       BX, K1
	VMOVDQU8    Z1, K1, Z0
	NOTQ        AX
	KMOVQ       AX, K1
	VPCOMPRESSB Z0, K1, Z0
	VMOVDQU64   Z0, (DI)
	TZCNTQ      CX, CX
	ADDQ        CX, SI
	BZHIQ       CX, AX, AX
	POPCNTQ     AX, AX
	ADDQ        AX, DI
	CMPQ        CX, $63
	JGE         loop

done:
	SUBQ dst_base+0(FP), DI
	SUBQ text_base+24(FP), SI
	MOVQ DI, written+48(FP)
	MOVQ SI, read+56(FP)
	VZEROUPPER
	RET
