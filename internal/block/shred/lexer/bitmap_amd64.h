// These macros read the bitmaps of the Text whose address is in TEXT_.

#define DATA     SI
#define POSITION R8
#define END      R9
#define TEXT_    R11

#define BITMAP(set) (Text_bitmaps+24*set)(TEXT_)

// LOCATE_BIT sets DX and CX to the byte and the bit of a bitmap for the position in CX.
#define LOCATE_BIT \
	MOVL CX, DX \
	SHRL $3, DX \
	ANDL $7, CX

#define LOAD_WINDOW(set, window) \
	MOVQ  BITMAP(set), window \
	SHRXQ CX, (window)(DX*1), window

// COUNT_MEMBERS and COUNT_OTHERS set count to the length of a run, which is exact if it is at most windowBits.
#define COUNT_MEMBERS(set, count) \
	LOAD_WINDOW(set, count) \
	NOTQ   count            \
	TZCNTQ count, count

#define COUNT_OTHERS(set, count) \
	LOAD_WINDOW(set, count) \
	TZCNTQ count, count
