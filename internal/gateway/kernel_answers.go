package gateway

import (
	"context"
	"log/slog"
	"math/bits"
	"net"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/wait"
)

const (
	// The kernel stops answering answerLease after the process has frozen.
	answerLease          = 300 * time.Millisecond
	leaseRenewalInterval = 100 * time.Millisecond
)

// runKernelAnswers makes the kernel return the clients' heartbeat datagrams, until ctx ends.
func (inc *incarnation) runKernelAnswers(ctx context.Context) {
	if err := inc.attachAndRenew(ctx); err != nil {
		slog.Warn("the process answers heartbeats itself", "error", err)
	}
}

// findClientDevice returns 0 unless a device other than loopback has the advertised address.
func (inc *incarnation) findClientDevice() int {
	host, _, _ := net.SplitHostPort(inc.registration.ClientEndpoint)
	devices, _ := net.Interfaces()
	for _, device := range devices {
		addresses, _ := device.Addrs()
		for _, address := range addresses {
			if device.Flags&net.FlagLoopback == 0 && address.(*net.IPNet).IP.String() == host {
				return device.Index
			}
		}
	}
	return 0
}

func (inc *incarnation) attachAndRenew(ctx context.Context) error {
	lease, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: 8, MaxEntries: 1})
	if err != nil {
		return err
	}
	defer lease.Close()
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, License: "MIT", Instructions: buildAnswerProgram(inc.clientSocket.Endpoint().Port(), lease.FD())})
	if err != nil {
		return err
	}
	defer program.Close()
	attached, err := link.AttachTCX(link.TCXOptions{Interface: inc.findClientDevice(), Program: program, Attach: ebpf.AttachTCXIngress})
	if err != nil {
		return err
	}
	defer attached.Close()
	for err == nil && wait.Sleep(ctx, leaseRenewalInterval) {
		var now unix.Timespec
		if err = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err == nil && !inc.MayBeSuspected() {
			err = lease.Put(uint32(0), now.Nano()+int64(answerLease))
		}
	}
	return err
}

// buildAnswerProgram is for little-endian machines. Swapping the addresses and ports preserves both checksums.
func buildAnswerProgram(port uint16, leaseDescriptor int) asm.Instructions {
	const (
		// Offsets in struct __sk_buff.
		deviceOffset, dataOffset, dataEndOffset = 40, 76, 80
		// Offsets in the frame.
		ipOffset, udpOffset, payloadOffset = 14, 34, 42
		actionNext, actionDrop             = -1, 2
	)
	program := asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1),
		asm.LoadMem(asm.R7, asm.R6, dataOffset, asm.Word),
		asm.LoadMem(asm.R3, asm.R6, dataEndOffset, asm.Word),
		asm.Mov.Reg(asm.R2, asm.R7),
		asm.Add.Imm(asm.R2, payloadOffset),
		asm.JGT.Reg(asm.R2, asm.R3, "next"),
	}
	requireField := func(offset int16, size asm.Size, expected uint16) {
		program = append(program, asm.LoadMem(asm.R2, asm.R7, offset, size), asm.JNE.Imm(asm.R2, int32(expected), "next"))
	}
	requireField(ipOffset-2, asm.Half, bits.ReverseBytes16(unix.ETH_P_IP))
	requireField(ipOffset, asm.Byte, 0x45)
	requireField(ipOffset+9, asm.Byte, unix.IPPROTO_UDP)
	requireField(udpOffset+2, asm.Half, bits.ReverseBytes16(port))
	requireField(udpOffset+4, asm.Half, bits.ReverseBytes16(uint16(payloadOffset-udpOffset+frame.HeartbeatDatagramSize)))
	program = append(program,
		asm.FnKtimeGetNs.Call(),
		asm.Mov.Reg(asm.R8, asm.R0),
		asm.StoreImm(asm.RFP, -4, 0, asm.Word),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, -4),
		asm.LoadMapPtr(asm.R1, leaseDescriptor),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "drop"),
		asm.LoadMem(asm.R2, asm.R0, 0, asm.DWord),
		asm.JGT.Reg(asm.R8, asm.R2, "drop"),
	)
	swapWithNext := func(start, size int16) {
		for offset := start; offset < start+size; offset += 2 {
			program = append(program,
				asm.LoadMem(asm.R2, asm.R7, offset, asm.Half), asm.LoadMem(asm.R3, asm.R7, offset+size, asm.Half),
				asm.StoreMem(asm.R7, offset, asm.R3, asm.Half), asm.StoreMem(asm.R7, offset+size, asm.R2, asm.Half),
			)
		}
	}
	swapWithNext(0, 6)
	swapWithNext(ipOffset+12, 4)
	swapWithNext(udpOffset, 2)
	return append(program,
		asm.LoadMem(asm.R1, asm.R6, deviceOffset, asm.Word),
		asm.Mov.Imm(asm.R2, 0),
		asm.FnRedirect.Call(),
		asm.Return(),
		asm.Mov.Imm(asm.R0, actionDrop).WithSymbol("drop"),
		asm.Return(),
		asm.Mov.Imm(asm.R0, actionNext).WithSymbol("next"),
		asm.Return(),
	)
}
