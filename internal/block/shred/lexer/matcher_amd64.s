//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "bitmap_amd64.h"

// A step has 1<<STEP_SHIFT bytes.
#define STEP_SHIFT 6

#define MATCHER  DI
#define STEP     BX
#define STEPS    R10
#define VALUES   R12 // the first value of the current span
#define BUDGET   R13
#define LENGTH   R14 // the length of the current value

// LIMIT_LENGTH reduces LENGTH to the remaining bytes in AX.
#define LIMIT_LENGTH \
	CMPQ    LENGTH, AX \
	CMOVQGT AX, LENGTH

// ENTER_STEP continues with the step whose index is in STEP.
#define ENTER_STEP \
	SHLQ $STEP_SHIFT, STEP \
	ADDQ STEPS, STEP       \
	JMP  matchLiteral

// func runStepsAVX2(m *Matcher, valueEnd int) bool
TEXT ·runStepsAVX2(SB), NOSPLIT, $0-17
	MOVQ  m+0(FP), MATCHER
	MOVQ  Matcher_steps(MATCHER), STEPS
	MOVQ  Matcher_text(MATCHER), TEXT_
	MOVQ  Text_Data(TEXT_), DATA
	MOVQ  Matcher_Values+8(MATCHER), VALUES
	SHLQ  $3, VALUES
	ADDQ  Matcher_Values(MATCHER), VALUES
	MOVQ  Matcher_stepIndex(MATCHER), STEP
	SHLQ  $STEP_SHIFT, STEP
	JZ    startSpan
	ADDQ  STEPS, STEP
	MOVQ  Matcher_position(MATCHER), POSITION
	MOVQ  Matcher_end(MATCHER), END
	MOVQ  Matcher_failureBudget(MATCHER), BUDGET
	MOVQ  valueEnd+8(FP), LENGTH
	SUBQ  POSITION, LENGTH
	JGE   completeValue
	JMP   backtrack

completeSpan:
	TESTQ   AX, AX
	JNZ     backtrack
	MOVQ    Matcher_Matches(MATCHER), AX
	MOVQ    Matcher_Matches+8(MATCHER), CX
	MOVL    condition_argument(STEP), DX
	MOVL    DX, Match_ID(AX)(CX*8)
	MOVQ    Matcher_Values+8(MATCHER), DX
	MOVL    DX, Match_FirstValue(AX)(CX*8)
	INCQ    Matcher_Matches+8(MATCHER)
	MOVWLZX condition_variableIndex(STEP), AX
	ADDQ    AX, Matcher_Values+8(MATCHER)
	LEAQ    (VALUES)(AX*8), VALUES
	DECQ    Matcher_spans+8(MATCHER)
	JZ      stop                              // The pointer of a slice must stay inside its array.
	ADDQ    $Span__size, Matcher_spans(MATCHER)

startSpan:
	MOVQ Matcher_spans(MATCHER), AX
	MOVL Span_Start(AX), POSITION
	SUBL Matcher_origin(MATCHER), POSITION
	MOVL Span_Length(AX), END
	LEAQ const_minFailures(END), BUDGET
	ADDQ POSITION, END
	MOVL $const_maxFailures, AX
	CMPQ BUDGET, AX
	CMOVQGT AX, BUDGET
	MOVL step_firstChild(STEPS), STEP
	ENTER_STEP

number:
	COUNT_MEMBERS(const_setDigit, LENGTH)
	LIMIT_LENGTH
	LEAQ -1(LENGTH), AX
	CMPQ AX, $const_MaxDigits
	JCC  backtrack

completeValue:
	MOVWLZX condition_variableIndex(STEP), AX
	MOVL    Matcher_origin(MATCHER), CX
	ADDL    POSITION, CX
	MOVL    CX, Span_Start(VALUES)(AX*8)
	MOVL    LENGTH, Span_Length(VALUES)(AX*8)
	ADDQ    LENGTH, POSITION

completeStep:
	INCL step_hitCount(STEP)
	MOVL step_firstChild(STEP), STEP
	SHLQ $STEP_SHIFT, STEP
	ADDQ STEPS, STEP

matchLiteral:
	MOVL      POSITION, step_position(STEP)
	VMOVDQU   (DATA)(POSITION*1), Y0
	VPCMPEQB  condition_literal(STEP), Y0, Y0
	VPMOVMSKB Y0, AX
	ANDNL     condition_literalMask(STEP), AX, AX
	JNZ       backtrack
	MOVBLZX   condition_literalLength(STEP), AX
	ADDQ      AX, POSITION
	MOVQ      END, AX
	SUBQ      POSITION, AX                        // AX is the number of remaining bytes.
	JLT       backtrack
	MOVL      POSITION, CX
	LOCATE_BIT
	CMPB      condition_operation(STEP), $const_operationWord
	JLT       number
	JGT       otherOperation

	COUNT_OTHERS(const_setSeparator, LENGTH)
	LIMIT_LENGTH
	CMPQ LENGTH, $const_windowBits
	JGT  request
	COUNT_MEMBERS(const_setHexDigit, AX)
	CMPQ AX, LENGTH
	JLT  completeValue
	COUNT_MEMBERS(const_setDigit, AX)
	CMPQ AX, LENGTH
	JGE  backtrack
	CMPQ LENGTH, $const_MinHexDigits
	JLT  completeValue
	JMP  request

otherOperation:
	CMPB condition_operation(STEP), $const_operationBare
	JLT  quoted
	JEQ  bare
	CMPB condition_operation(STEP), $const_operationEnd
	JEQ  completeSpan
	JGT  rareOperation
	CMPB condition_operation(STEP), $const_operationLiteral
	JEQ  completeStep

	// A scalar that is an integer without a leading zero.
	COUNT_MEMBERS(const_setDigit, LENGTH)
	LIMIT_LENGTH
	LEAQ -1(LENGTH), AX
	CMPQ AX, $const_windowBits
	JCC  request
	LEAQ (DATA)(POSITION*1), AX
	CMPB (AX), $'0'
	JEQ  request
	CMPB (AX)(LENGTH*1), $'.'
	JNE  completeValue
	JMP  request

rareOperation:
	CMPB condition_operation(STEP), $const_operationProse
	JEQ  prose
	CMPB condition_operation(STEP), $const_operationLetters
	JNE  request
	LOAD_WINDOW(const_setSeparator, LENGTH)
	ADDQ   BITMAP(const_setDigit), DX
	SHRXQ  CX, (DX), DX
	ORQ    DX, LENGTH
	TZCNTQ LENGTH, LENGTH
	LIMIT_LENGTH
	LEAQ   -1(LENGTH), AX
	CMPQ   AX, $const_windowBits
	JCS    completeValue
	JMP    request

prose:
	MOVQ $-const_windowBits, LENGTH

proseWindow:
	ADDQ $const_windowBits, LENGTH
	COUNT_OTHERS(const_setFieldMark, R15)
	ADDQ $(const_windowBits/8), DX
	CMPQ LENGTH, AX
	JGE  proseEnd
	CMPQ R15, $const_windowBits
	JGT  proseWindow

proseEnd:
	ADDQ R15, LENGTH
	LIMIT_LENGTH
	SUBL condition_argument(STEP), LENGTH
	JGT  completeValue
	JMP  backtrack

bare:
	COUNT_OTHERS(const_setBareEnd, LENGTH)
	LIMIT_LENGTH
	LEAQ -1(LENGTH), AX
	CMPQ AX, $const_windowBits
	JCC  request
	CMPB (DATA)(POSITION*1), $'['
	JNE  completeValue
	JMP  request

quoted:
	COUNT_OTHERS(const_setQuote, LENGTH)
	CMPQ LENGTH, $const_windowBits
	JGT  request
	CMPQ LENGTH, AX
	JGE  backtrack
	LEAQ (DATA)(POSITION*1), AX
	CMPB (AX)(LENGTH*1), $'"'
	JEQ  completeValue

request:
	SUBQ STEPS, STEP
	SHRQ $STEP_SHIFT, STEP
	MOVQ STEP, Matcher_stepIndex(MATCHER)
	MOVQ POSITION, Matcher_position(MATCHER)
	MOVQ END, Matcher_end(MATCHER)
	MOVQ BUDGET, Matcher_failureBudget(MATCHER)
	MOVB $1, ret+16(FP)
	VZEROUPPER
	RET

backtrack:
	DECQ BUDGET
	JZ   stop

findSibling:
	MOVL  step_nextSibling(STEP), AX
	TESTL AX, AX
	JZ    ascend
	MOVL  step_position(STEP), POSITION
	MOVL  AX, STEP
	ENTER_STEP

ascend:
	MOVL step_parent(STEP), STEP
	SHLQ $STEP_SHIFT, STEP
	JZ   stop
	ADDQ STEPS, STEP
	JMP  findSibling

stop:
	MOVB $0, ret+16(FP)
	VZEROUPPER
	RET
