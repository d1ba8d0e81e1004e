#include "textflag.h"

// Eight messages are 24 words of 32 bits. These tables pick each one's first two words, and its third, for a lane of 64 bits.
DATA heads<>+0(SB)/8, $0x0000000100000000
DATA heads<>+8(SB)/8, $0x0000000400000003
DATA heads<>+16(SB)/8, $0x0000000700000006
DATA heads<>+24(SB)/8, $0x0000000a00000009
DATA heads<>+32(SB)/8, $0x0000000d0000000c
DATA heads<>+40(SB)/8, $0x000000100000000f
DATA heads<>+48(SB)/8, $0x0000001300000012
DATA heads<>+56(SB)/8, $0x0000001600000015
GLOBL heads<>(SB), RODATA|NOPTR, $64

DATA tails<>+0(SB)/8, $0x0000000000000002
DATA tails<>+8(SB)/8, $0x0000000000000005
DATA tails<>+16(SB)/8, $0x0000000000000008
DATA tails<>+24(SB)/8, $0x000000000000000b
DATA tails<>+32(SB)/8, $0x000000000000000e
DATA tails<>+40(SB)/8, $0x0000000000000011
DATA tails<>+48(SB)/8, $0x0000000000000014
DATA tails<>+56(SB)/8, $0x0000000000000017
GLOBL tails<>(SB), RODATA|NOPTR, $64

// Two states of eight lanes are worked on side by side, so that neither waits for its own last result.
// Z0 to Z3 are v0 to v3 of the first, and Z4 to Z7 of the second.

#define ROUND(v0, v1, v2, v3) \
	VPADDQ v1, v0, v0; VPROLQ $13, v1, v1; VPXORQ v0, v1, v1; VPROLQ $32, v0, v0; \
	VPADDQ v3, v2, v2; VPROLQ $16, v3, v3; VPXORQ v2, v3, v3; \
	VPADDQ v3, v0, v0; VPROLQ $21, v3, v3; VPXORQ v0, v3, v3; \
	VPADDQ v1, v2, v2; VPROLQ $17, v1, v1; VPXORQ v2, v1, v1; VPROLQ $32, v2, v2

#define TWO_ROUNDS \
	ROUND(Z0, Z1, Z2, Z3); ROUND(Z4, Z5, Z6, Z7); \
	ROUND(Z0, Z1, Z2, Z3); ROUND(Z4, Z5, Z6, Z7)

// START sets one word of both states, from half of the key.
#define START(key, constant, a, b) \
	MOVQ constant, AX; XORQ key, AX; VPBROADCASTQ AX, a; VMOVDQA64 a, b

// LOAD takes eight messages apart. The last block of each has the message's size in its top byte.
#define LOAD(at, head, tail) \
	VMOVDQU32 (at)(SI), Z12; VMOVDQU (at+64)(SI), Y13; \
	VMOVDQU32 heads<>(SB), head; VPERMI2D Z13, Z12, head; \
	VMOVDQU32 tails<>(SB), tail; VPERMI2D.Z Z13, Z12, K1, tail; \
	VPORQ Z14, tail, tail

#define COMPRESS(a, b) \
	VPXORQ a, Z3, Z3; VPXORQ b, Z7, Z7; \
	TWO_ROUNDS; \
	VPXORQ a, Z0, Z0; VPXORQ b, Z4, Z4

#define STORE(v0, v1, v2, v3, at) \
	VPXORQ v0, v1, Z12; VPXORQ v2, v3, Z13; VPXORQ Z12, Z13, Z12; VMOVDQU64 Z12, (at)(DI)

// FINISH mixes a constant into one word of both states, and stores one half of every hash.
#define FINISH(constant, a, b, at) \
	MOVQ constant, AX; VPBROADCASTQ AX, Z12; VPXORQ Z12, a, a; VPXORQ Z12, b, b; \
	TWO_ROUNDS; TWO_ROUNDS; \
	STORE(Z0, Z1, Z2, Z3, at); STORE(Z4, Z5, Z6, Z7, at+64)

// func sumInVectors(k0, k1 uint64, messages *Messages, sums *Sums)
TEXT ·sumInVectors(SB), NOSPLIT, $0-32
	MOVQ k0+0(FP), CX
	MOVQ k1+8(FP), DX
	MOVQ messages+16(FP), SI
	MOVQ sums+24(FP), DI

	START(CX, $0x736f6d6570736575, Z0, Z4)
	START(DX, $(0x646f72616e646f6d^0xee), Z1, Z5)
	START(CX, $0x6c7967656e657261, Z2, Z6)
	START(DX, $0x7465646279746573, Z3, Z7)

	MOVQ         $0x5555, AX // the low word of each lane
	KMOVW        AX, K1
	MOVQ         $(12<<56), AX
	VPBROADCASTQ AX, Z14
	LOAD(0, Z8, Z9)
	LOAD(96, Z10, Z11)

	COMPRESS(Z8, Z10)
	COMPRESS(Z9, Z11)
	FINISH($0xee, Z2, Z6, 0)
	FINISH($0xdd, Z1, Z5, 128)
	VZEROUPPER
	RET
