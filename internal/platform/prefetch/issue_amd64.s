#include "textflag.h"

// The assembler doesn't know PREFETCHW (AX).
#define PREFETCHW_AX BYTE $0x0f; BYTE $0x0d; BYTE $0x08

TEXT ·issue(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX

next:
	SUBQ       $1, CX
	JCS        done
	MOVQ       (SI), AX
	ADDQ       $8, SI
	TESTB      $1, AX
	JNE        write
	PREFETCHT0 (AX)
	JMP        next

write:
	PREFETCHW_AX
	JMP next

done:
	RET
