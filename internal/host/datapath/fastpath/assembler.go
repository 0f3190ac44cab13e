package fastpath

import (
	"encoding/binary"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// These registers keep their meaning through a program. R0 to R5 are temporary.
const (
	contextRegister = asm.R6
	slotRegister    = asm.R7
	// sizeRegister holds the size of the inner IP packet.
	sizeRegister = asm.R8
	timeRegister = asm.R9
)

// The offsets in struct __sk_buff.
const (
	contextLength      = 0
	contextPacketType  = 4
	contextProtocol    = 16
	contextHasVLAN     = 20
	contextSegmentSize = 176
)

// The results of a program.
const (
	actionContinue = -1
	actionDrop     = 2
)

// operand is an address in memory.
type operand struct {
	base   asm.Register
	offset int16
}

func (start operand) add(offset int16) operand { return operand{start.base, start.offset + offset} }

func inContext(offset int16) operand { return operand{contextRegister, offset} }

func inSlot(offset uintptr) operand { return operand{slotRegister, int16(offset)} }

// newAtomic also sets the constant, without which package asm of version 0.22 encodes every atomic operation as an addition.
func newAtomic(operation asm.AtomicOp, target operand, source asm.Register, size asm.Size) asm.Instruction {
	instruction := operation.Mem(target.base, source, size, target.offset)
	instruction.Constant = int64(operation >> 8)
	return instruction
}

// assembler builds one program. A method whose name begins with "require" emits a jump to failureLabel.
type assembler struct {
	instructions asm.Instructions
	failureLabel string
}

const rejectLabel = "reject"

func newAssembler() *assembler {
	return &assembler{instructions: asm.Instructions{asm.Mov.Reg(contextRegister, asm.R1)}, failureLabel: rejectLabel}
}

// clearStack writes zeros from start to the frame pointer. Without CAP_PERFMON, the verifier requires that of a helper's output too.
func (a *assembler) clearStack(start operand) {
	a.emit(asm.Mov.Imm(asm.R1, 0))
	for offset := start.offset &^ 7; offset < 0; offset += 8 {
		a.store(operand{asm.RFP, offset}, asm.R1, asm.DWord)
	}
}

func (a *assembler) emit(instructions ...asm.Instruction) {
	a.instructions = append(a.instructions, instructions...)
}

// defineLabel overwrites R0.
func (a *assembler) defineLabel(label string) { a.emit(asm.Mov.Imm(asm.R0, 0).WithSymbol(label)) }

func (a *assembler) load(target asm.Register, source operand, size asm.Size) {
	a.emit(asm.LoadMem(target, source.base, source.offset, size))
}

func (a *assembler) store(target operand, source asm.Register, size asm.Size) {
	a.emit(asm.StoreMem(target.base, target.offset, source, size))
}

// loadNumber converts from network byte order.
func (a *assembler) loadNumber(target asm.Register, source operand, size asm.Size) {
	a.load(target, source, size)
	if size != asm.Byte {
		a.emit(asm.HostTo(asm.BE, target, size))
	}
}

// storeNumber converts source to 16 bits in network byte order.
func (a *assembler) storeNumber(target operand, source asm.Register) {
	a.emit(asm.HostTo(asm.BE, source, asm.Half))
	a.store(target, source, asm.Half)
}

func (a *assembler) loadAddress(target asm.Register, source operand) {
	a.emit(asm.Mov.Reg(target, source.base), asm.Add.Imm(target, int32(source.offset)))
}

// requireNot compares the low 32 bits of register with value.
func (a *assembler) requireNot(register asm.Register, condition asm.JumpOp, value int32) {
	a.emit(condition.Imm32(register, value, a.failureLabel))
}

// requireBits checks the bits of mask in a number in network byte order.
func (a *assembler) requireBits(source operand, size asm.Size, mask, expected uint32) {
	a.loadNumber(asm.R1, source, size)
	a.emit(asm.And.Imm32(asm.R1, int32(mask)))
	a.requireNot(asm.R1, asm.JNE, int32(expected))
}

func (a *assembler) requireContextField(offset int16, expected int32) {
	a.load(asm.R1, inContext(offset), asm.Word)
	a.requireNot(asm.R1, asm.JNE, expected)
}

func (a *assembler) requireEtherType(etherType uint16) {
	a.requireContextField(contextProtocol, int32(binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, etherType))))
	a.requireContextField(contextHasVLAN, 0)
}

// requireEqual compares byteCount bytes, in the largest units that their alignment allows.
func (a *assembler) requireEqual(left, right operand, byteCount int16) {
	size := asm.Word
	if (left.offset|right.offset|byteCount)%4 != 0 {
		size = asm.Half
	}
	for offset := int16(0); offset < byteCount; offset += int16(size.Sizeof()) {
		a.load(asm.R1, left.add(offset), size)
		a.load(asm.R2, right.add(offset), size)
		a.emit(asm.JNE.Reg32(asm.R1, asm.R2, a.failureLabel))
	}
}

// copyWords copies byteCount bytes, which is a multiple of 4.
func (a *assembler) copyWords(target, source operand, byteCount int16) {
	for offset := int16(0); offset < byteCount; offset += 4 {
		a.load(asm.R1, source.add(offset), asm.Word)
		a.store(target.add(offset), asm.R1, asm.Word)
	}
}

// requireCall calls a helper function with the packet and arguments, and requires its success.
func (a *assembler) requireCall(function asm.BuiltinFunc, arguments ...asm.Instruction) {
	a.emit(arguments...)
	a.emit(asm.Mov.Reg(asm.R1, contextRegister), function.Call())
	a.requireNot(asm.R0, asm.JNE, 0)
}

// requireTransfer calls bpf_skb_load_bytes or bpf_skb_store_bytes. frameOffset counts from the Ethernet header.
func (a *assembler) requireTransfer(function asm.BuiltinFunc, frameOffset int32, memory operand, byteCount int32) {
	a.loadAddress(asm.R3, memory)
	a.requireCall(function, asm.Mov.Imm(asm.R2, frameOffset), asm.Mov.Imm(asm.R4, byteCount), asm.Mov.Imm(asm.R5, 0))
}

// requireResize inserts or removes bytes after the Ethernet header.
func (a *assembler) requireResize(byteCount int32) {
	const afterLinkHeader = 1
	a.requireCall(asm.FnSkbAdjustRoom, asm.Mov.Imm(asm.R2, byteCount), asm.Mov.Imm(asm.R3, afterLinkHeader), asm.Mov.Imm(asm.R4, 0))
}

func (a *assembler) returnAction(label string, action int32) {
	a.emit(asm.Mov.Imm(asm.R0, action).WithSymbol(label), asm.Return())
}

// loadProgram gives the instructions to the kernel.
func (a *assembler) loadProgram(name string) (*ebpf.Program, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SchedCLS, Instructions: a.instructions})
	if err != nil {
		return nil, fmt.Errorf("load BPF program %s, which needs Linux 6.6, CAP_BPF and CAP_NET_ADMIN: %w", name, err)
	}
	return program, nil
}
