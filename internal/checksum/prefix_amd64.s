#include "textflag.h"

// func sumBlocks(data *byte, size int) uint64
//
// Y0 adds whole 64-bit lanes, and may wrap. Y1 adds their upper halves. The lower halves
// then sum to Y0 - Y1<<32, which saves a mask for each load.
TEXT ·sumBlocks(SB), NOSPLIT, $0-24
	MOVQ  data+0(FP), SI
	MOVQ  size+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

loop:
	VMOVDQU (SI), Y2
	VMOVDQU 32(SI), Y3
	VPSRLQ  $32, Y2, Y4
	VPSRLQ  $32, Y3, Y5
	VPADDQ  Y2, Y3, Y2
	VPADDQ  Y4, Y5, Y4
	VPADDQ  Y2, Y0, Y0
	VPADDQ  Y4, Y1, Y1
	ADDQ    $64, SI
	SUBQ    $64, CX
	JNZ     loop

	VPSLLQ       $32, Y1, Y2
	VPSUBQ       Y2, Y0, Y0
	VPADDQ       Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, AX
	VZEROUPPER
	MOVQ         AX, ret+16(FP)
	RET
