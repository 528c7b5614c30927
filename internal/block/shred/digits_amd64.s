//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define BROADCAST(value, target) \
	MOVQ         value, AX \
	VMOVQ        AX, X0    \
	VPBROADCASTQ X0, target

// func parseNumbersAVX2(lanes *digitsLanes, numbers []int64, data []byte, values []Span)
TEXT ·parseNumbersAVX2(SB), NOSPLIT, $0-80
	MOVQ     numbers_base+8(FP), DI
	MOVQ     data_base+32(FP), DX
	MOVQ     values_base+56(FP), SI
	MOVQ     values_len+64(FP), CX
	BROADCAST($const_zeroDigits, Y4)
	BROADCAST($const_wordDigits, Y5)
	BROADCAST($0x010a010a010a010a, Y6)
	BROADCAST($0x0001006400010064, Y7)
	BROADCAST($10000, Y8)
	VPCMPEQB Y9, Y9, Y9
	VPXOR    Y10, Y10, Y10
	VPXOR    Y11, Y11, Y11
	VPXOR    Y12, Y12, Y12

loop:
	MOVL        0(SI), AX
	MOVL        8(SI), BX
	VMOVQ       (DX)(AX*1), X0
	VPINSRQ     $1, (DX)(BX*1), X0, X0
	MOVL        16(SI), AX
	MOVL        24(SI), BX
	VMOVQ       (DX)(AX*1), X1
	VPINSRQ     $1, (DX)(BX*1), X1, X1
	VINSERTI128 $1, X1, Y0, Y0
	VMOVDQU     (SI), Y1
	VPSRLQ      $32, Y1, Y1            // Y1 holds the lengths.
	VPMINUD     Y1, Y9, Y9
	VPMAXUD     Y1, Y10, Y10
	VPCMPEQB    Y4, Y0, Y2
	VPAND       Y1, Y2, Y2
	VPOR        Y2, Y12, Y12
	VPXOR       Y4, Y0, Y0
	VPSUBQ      Y1, Y5, Y1
	VPSLLQ      $3, Y1, Y1
	VPSLLVQ     Y1, Y0, Y0             // The shift pads the digits with leading zeros.
	VPMAXUB     Y0, Y11, Y11
	VPMADDUBSW  Y6, Y0, Y0
	VPMADDWD    Y7, Y0, Y0
	VPMULUDQ    Y8, Y0, Y1
	VPSRLQ      $32, Y0, Y0
	VPADDQ      Y1, Y0, Y0
	VMOVDQU     Y0, (DI)
	ADDQ        $32, SI
	ADDQ        $32, DI
	SUBQ        $const_laneCount, CX
	JNZ         loop

	BROADCAST($(9*const_lowBits), Y4)
	VPSUBUSB Y4, Y11, Y11
	MOVQ     lanes+0(FP), DI
	VMOVDQU  Y9, digitsLanes_minLengths(DI)
	VMOVDQU  Y10, digitsLanes_maxLengths(DI)
	VMOVDQU  Y11, digitsLanes_nonDigits(DI)
	VMOVDQU  Y12, digitsLanes_zeroLengths(DI)
	VZEROUPPER
	RET

// func formatNumbersAVX2(data []byte, spans []Span, numbers []uint32, width int)
TEXT ·formatNumbersAVX2(SB), NOSPLIT, $0-80
	MOVQ      data_base+0(FP), DI
	MOVQ      spans_base+24(FP), DX
	MOVQ      numbers_base+48(FP), SI
	MOVQ      width+72(FP), CX
	IMUL3Q    $-8, CX, CX
	MOVL      $1, BX
	SHLXQ     CX, BX, BX
	MOVQ      numbers_len+56(FP), CX
	BROADCAST(BX, Y3)                      // Y3 marks the first digit that is always kept.
	BROADCAST($const_zeroDigits, Y4)
	BROADCAST($0xd1b71759, Y5)             // 2^45 / 10000
	BROADCAST($10000, Y6)
	BROADCAST($0x0000147b0000147b, Y7)     // 2^19 / 100
	BROADCAST($0x0000006400000064, Y8)
	BROADCAST($0x199a199a199a199a, Y9)     // 2^16 / 10
	BROADCAST($0x000a000a000a000a, Y10)
	BROADCAST($(8*const_laneCount), Y11)
	BROADCAST($0xfefefefefefefefe, Y12)
	MOVQ      $0x0818081008080800, AX
	VMOVQ     AX, X13
	VPMOVZXBD X13, Y13                     // Y13 holds the spans with all leading zeros.
	VPXOR     Y14, Y14, Y14
	XORL      BX, BX

loop:
	VPMOVZXDQ (SI)(BX*4), Y0
	VPMULUDQ  Y5, Y0, Y1
	VPSRLQ    $45, Y1, Y1
	VPMULUDQ  Y6, Y1, Y2
	VPSUBQ    Y2, Y0, Y0
	VPSLLQ    $32, Y0, Y0
	VPOR      Y1, Y0, Y0           // groups of four digits
	VPMULHUW  Y7, Y0, Y1
	VPSRLW    $3, Y1, Y1
	VPMULLW   Y8, Y1, Y2
	VPSUBW    Y2, Y0, Y0
	VPSLLD    $16, Y0, Y0
	VPOR      Y1, Y0, Y0           // pairs
	VPMULHUW  Y9, Y0, Y1
	VPMULLW   Y10, Y1, Y2
	VPSUBW    Y2, Y0, Y0
	VPSLLW    $8, Y0, Y0
	VPOR      Y1, Y0, Y0           // digits
	VPOR      Y4, Y0, Y1
	VMOVDQU   Y1, (DI)(BX*8)
	VPOR      Y3, Y0, Y0
	VPCMPEQB  Y1, Y1, Y1
	VPADDQ    Y0, Y1, Y1
	VPANDN    Y1, Y0, Y0           // The leading zeros become 0xff.
	VPSUBUSB  Y12, Y0, Y0
	VPSADBW   Y14, Y0, Y0          // Y0 holds their numbers.
	VPSLLQ    $32, Y0, Y1
	VPADDQ    Y13, Y0, Y0
	VPSUBQ    Y1, Y0, Y0
	VMOVDQU   Y0, (DX)(BX*8)
	VPADDQ    Y11, Y13, Y13
	ADDQ      $const_laneCount, BX
	CMPQ      BX, CX
	JNE       loop
	VZEROUPPER
	RET

// func packHexAVX2(packed, digits []byte)
TEXT ·packHexAVX2(SB), NOSPLIT, $0-48
	MOVQ packed_base+0(FP), DI
	MOVQ packed_len+8(FP), CX
	MOVQ digits_base+24(FP), SI
	BROADCAST($(0x39*const_lowBits), Y2)
	BROADCAST($(9*const_lowBits), Y3)
	BROADCAST($(15*const_lowBits), Y4)
	BROADCAST($0x0110011001100110, Y5)
	XORL BX, BX

loop:
	VMOVDQU      (SI)(BX*2), Y0
	VPCMPGTB     Y2, Y0, Y1
	VPAND        Y3, Y1, Y1
	VPADDB       Y1, Y0, Y0
	VPAND        Y4, Y0, Y0
	VPMADDUBSW   Y5, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSWB    X1, X0, X0
	VMOVDQU      X0, (DI)(BX*1)
	ADDQ         $const_hexGroupBytes, BX
	CMPQ         BX, CX
	JLT          loop
	VZEROUPPER
	RET

// func unpackHexAVX2(digits, packed []byte, alphabet *hexAlphabet)
TEXT ·unpackHexAVX2(SB), NOSPLIT, $0-56
	MOVQ           digits_base+0(FP), DI
	MOVQ           packed_base+24(FP), SI
	MOVQ           packed_len+32(FP), CX
	MOVQ           alphabet+48(FP), BX
	VBROADCASTI128 (BX), Y2
	BROADCAST($(15*const_lowBits), Y3)
	XORL           BX, BX

loop:
	VPMOVZXBW (SI)(BX*1), Y0
	VPSRLW    $4, Y0, Y1
	VPSLLW    $8, Y0, Y0
	VPOR      Y1, Y0, Y0
	VPAND     Y3, Y0, Y0
	VPSHUFB   Y0, Y2, Y0
	VMOVDQU   Y0, (DI)(BX*2)
	ADDQ      $const_hexGroupBytes, BX
	CMPQ      BX, CX
	JLT       loop
	VZEROUPPER
	RET
