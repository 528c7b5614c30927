// These macros set each lane of a vector to a constant. They overwrite AX.
#define FILL_BYTES(value, vector) \
	MOVL         $(value), AX \
	VPBROADCASTB AX, vector

#define FILL_DWORDS(value, vector) \
	MOVL         $(value), AX \
	VPBROADCASTD AX, vector

#define FILL_QWORDS(value, vector) \
	MOVQ         $(value), AX \
	VPBROADCASTQ AX, vector

// MASK_FIRST sets the first count bits of mask, or all if count exceeds 63. It overwrites AX and count.
#define MASK_FIRST(count, mask) \
	MOVL    $64, AX       \
	CMPQ    count, AX     \
	CMOVQGT AX, count     \
	MOVQ    $-1, AX       \
	BZHIQ   count, AX, AX \
	KMOVQ   AX, mask
