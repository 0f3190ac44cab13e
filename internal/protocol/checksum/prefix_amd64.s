#include "textflag.h"

// The 64 bytes at offset n of tailMask select the last n bytes of a block.
DATA tailMask<>+64(SB)/8, $-1
DATA tailMask<>+72(SB)/8, $-1
DATA tailMask<>+80(SB)/8, $-1
DATA tailMask<>+88(SB)/8, $-1
DATA tailMask<>+96(SB)/8, $-1
DATA tailMask<>+104(SB)/8, $-1
DATA tailMask<>+112(SB)/8, $-1
DATA tailMask<>+120(SB)/8, $-1
GLOBL tailMask<>(SB), RODATA|NOPTR, $128

#define LOAD_BLOCK(offset) \
	VMOVDQU (SI)(offset*1), Y2; \
	VMOVDQU 32(SI)(offset*1), Y3

#define STORE_BLOCK(offset) \
	VMOVDQU Y2, (DI)(offset*1); \
	VMOVDQU Y3, 32(DI)(offset*1)

// Y0 adds whole 64-bit lanes, and may wrap. Y1 adds their upper halves. The lower halves
// then sum to Y0 - Y1<<32, which saves a mask for each load.
#define ADD_BLOCK \
	VPSRLQ $32, Y2, Y4; \
	VPSRLQ $32, Y3, Y5; \
	VPADDQ Y2, Y3, Y2; \
	VPADDQ Y4, Y5, Y4; \
	VPADDQ Y2, Y0, Y0; \
	VPADDQ Y4, Y1, Y1

// START takes the size in CX, and leaves there the offset of the last block. AX is the loop's offset.
#define START \
	VPXOR Y0, Y0, Y0; \
	VPXOR Y1, Y1, Y1; \
	XORQ  AX, AX; \
	SUBQ  $64, CX

// FINISH adds the part of the last block that lies beyond offset AX, and leaves the total in AX.
#define FINISH \
	SUBQ         AX, CX; \
	LEAQ         tailMask<>+64(SB), DX; \
	VPAND        (DX)(CX*1), Y2, Y2; \
	VPAND        32(DX)(CX*1), Y3, Y3; \
	ADD_BLOCK; \
	VPSLLQ       $32, Y1, Y2; \
	VPSUBQ       Y2, Y0, Y0; \
	VPADDQ       Y1, Y0, Y0; \
	VEXTRACTI128 $1, Y0, X1; \
	VPADDQ       X1, X0, X0; \
	VPSRLDQ      $8, X0, X1; \
	VPADDQ       X1, X0, X0; \
	VMOVQ        X0, AX; \
	VZEROUPPER

// func sumWords(data *byte, size int) uint64
TEXT ·sumWords(SB), NOSPLIT, $0-24
	MOVQ data+0(FP), SI
	MOVQ size+8(FP), CX
	START

loop:
	LOAD_BLOCK(AX)
	ADD_BLOCK
	ADDQ $64, AX
	CMPQ AX, CX
	JLT  loop

	LOAD_BLOCK(CX)
	FINISH
	MOVQ AX, ret+16(FP)
	RET

// func copyAndSumWords(destination, source *byte, size int) uint64
TEXT ·copyAndSumWords(SB), NOSPLIT, $0-32
	MOVQ destination+0(FP), DI
	MOVQ source+8(FP), SI
	MOVQ size+16(FP), CX
	START

loop:
	LOAD_BLOCK(AX)
	STORE_BLOCK(AX)
	ADD_BLOCK
	ADDQ $64, AX
	CMPQ AX, CX
	JLT  loop

	LOAD_BLOCK(CX)
	STORE_BLOCK(CX)
	FINISH
	MOVQ AX, ret+24(FP)
	RET
