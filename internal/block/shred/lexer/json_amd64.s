//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "bitmap_amd64.h"

// CONTAINERS has a 1, and then a bit for each open container, which is 1 for an object.
#define CONTAINERS R10

#define NEXT_BYTE (DATA)(POSITION*1)

// SKIP_RUN advances POSITION over the bytes that COUNT counts. It fails if they reach END.
#define SKIP_RUN(COUNT, set, loop, test) \
	JMP  test                        \
loop:                                \
	ADDQ $const_windowBits, POSITION \
test:                                \
	CMPQ POSITION, END               \
	JGE  fail                        \
	MOVL POSITION, CX                \
	LOCATE_BIT                       \
	COUNT(set, AX)                   \
	CMPQ AX, $const_windowBits       \
	JGT  loop                        \
	ADDQ AX, POSITION

// SKIP_STRING advances POSITION from the opening quote to the byte after the closing one.
#define SKIP_STRING(escape, loop, test) \
escape:                                            \
	INCQ POSITION                                  \
	SKIP_RUN(COUNT_OTHERS, const_setQuote, loop, test) \
	INCQ POSITION                                  \
	CMPB -1(DATA)(POSITION*1), $'"'                \
	JNE  escape

#define SKIP_SPACE \
	CMPB NEXT_BYTE, $' ' \
	JNE  2(PC)           \
	INCQ POSITION

// func skipArrayBMI2(t *Text, start, end int) int
TEXT ·skipArrayBMI2(SB), NOSPLIT, $0-32
	MOVQ t+0(FP), TEXT_
	MOVQ start+8(FP), POSITION
	MOVQ end+16(FP), END
	MOVQ Text_Data(TEXT_), DATA
	MOVL $1, CONTAINERS
	JMP  value

element:
	TESTB $1, CONTAINERS
	JZ    value
	CMPB  NEXT_BYTE, $'"'
	JNE   fail
	SKIP_STRING(keyEscape, keyLoop, keyTest)
	CMPB  NEXT_BYTE, $':'
	JNE   fail
	INCQ  POSITION
	SKIP_SPACE

value:
	MOVBLZX NEXT_BYTE, BX
	CMPB    BX, $'"'
	JNE     notString
	SKIP_STRING(valueEscape, valueLoop, valueTest)

afterValue:
	CMPQ    POSITION, END
	JGE     fail
	MOVBLZX NEXT_BYTE, BX
	INCQ    POSITION
	CMPB    BX, $','
	JNE     closer
	SKIP_SPACE
	JMP     element

closer:
	MOVL CONTAINERS, AX
	ANDL $1, AX
	SHLL $5, AX         // A brace is its bracket plus 32.
	ADDL $']', AX
	CMPL AX, BX
	JNE  fail
	SHRQ $1, CONTAINERS
	CMPQ CONTAINERS, $1
	JNE  afterValue
	MOVQ POSITION, ret+24(FP)
	RET

notString:
	CMPB BX, $'9'
	JHI  notNumber
	CMPB BX, $'-'
	JNE  2(PC)
	INCQ POSITION
	LEAQ 1(POSITION), BX // An integer that starts with 0 must end at BX.
	SKIP_RUN(COUNT_MEMBERS, const_setDigit, integerLoop, integerTest)
	CMPB -1(DATA)(BX*1), $'0'
	JNE  3(PC)
	CMPQ POSITION, BX
	JNE  fail
	TESTQ AX, AX
	JZ   fail
	CMPB NEXT_BYTE, $'.'
	JNE  afterValue
	INCQ POSITION
	SKIP_RUN(COUNT_MEMBERS, const_setDigit, fractionLoop, fractionTest)
	TESTQ AX, AX
	JNZ  afterValue
	JMP  fail

notNumber:
	MOVL    BX, AX
	ORL     $32, AX
	CMPL    AX, $'{'
	JNE     keyword
	BTQ     $const_MaxArrayDepth, CONTAINERS
	JCS     fail
	BTL     $5, BX
	ADCQ    CONTAINERS, CONTAINERS
	INCQ    POSITION
	ADDL    $(']'-'['), BX
	CMPB    NEXT_BYTE, BX
	JEQ     afterValue
	JMP     element

keyword:
	MOVL NEXT_BYTE, AX
	ADDQ $4, POSITION
	CMPL AX, $0x65757274 // true
	JEQ  afterValue
	CMPL AX, $0x6c6c756e // null
	JEQ  afterValue
	CMPL AX, $0x736c6166 // fals
	JNE  fail
	INCQ POSITION
	CMPB -1(DATA)(POSITION*1), $'e'
	JEQ  afterValue

fail:
	MOVQ start+8(FP), AX
	MOVQ AX, ret+24(FP)
	RET
