package fastpath

import (
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	// maxOffloadSize is the largest packet that the kernel cuts into segments. The agent sends the segments
	// of a larger one as one message, which costs both ends less.
	maxOffloadSize = 4 << 10
	// minOffloadSegmentSize bounds the datagrams from one such packet.
	minOffloadSegmentSize = 512
	// maxFlightSize bounds the guest's unacknowledged bytes. The agent's limit for solicited packets is larger.
	maxFlightSize = 256 << 10
	// maxGatewayOverlap covers the acknowledged bytes that a gateway repeats so that a segment matches no SYN cookie.
	maxGatewayOverlap = 16
	// encapsulationGrace lets a diverted packet leave although the lease has just ended.
	encapsulationGrace = 100 * time.Millisecond
)

// The offsets in an IPv4 header without options, and in what follows it.
const (
	lengthOffset      = 2
	fragmentOffset    = 6
	protocolOffset    = 9
	checksumOffset    = 10
	sourceOffset      = 12
	destinationOffset = 16

	sourcePortOffset      = 20
	destinationPortOffset = 22

	udpLengthOffset   = 24
	udpChecksumOffset = 26
	vniOffset         = tunnel.OuterHeaderSize + 4
	epochOffset       = tunnel.OuterHeaderSize + 28
	incarnationOffset = tunnel.OuterHeaderSize + 36

	sequenceOffset   = 24
	ackOffset        = 28
	tcpSizeOffset    = 32
	windowOffset     = 34
	innerHeadersSize = 40

	ethernetSize = header.EthernetMinimumSize
)

// The layout of a program's stack.
var (
	outerHeaders = operand{asm.RFP, -tunnel.Overhead - innerHeadersSize}
	innerHeaders = operand{asm.RFP, -innerHeadersSize}
	// A guest's frame has no outer headers, so its Ethernet header overlaps them.
	guestEthernet = innerHeaders.add(-ethernetSize)
	scratchWord   = outerHeaders.add(-4)
	savedEthernet = scratchWord.add(-12)
)

// The fields of the slot in slotRegister.
var (
	slotState      = inSlot(unsafe.Offsetof(slotData{}.state))
	slotGeneration = inSlot(unsafe.Offsetof(slotData{}.generation))
	slotSentAt     = inSlot(unsafe.Offsetof(slotData{}.numbers) + unsafe.Offsetof(Numbers{}.GuestSentAt))
	slotGateway    = inSlot(unsafe.Offsetof(slotData{}.numbers) + unsafe.Offsetof(Numbers{}.Gateway))
	slotGuest      = inSlot(unsafe.Offsetof(slotData{}.numbers) + unsafe.Offsetof(Numbers{}.Guest))
	slotEthernet   = inRoute(unsafe.Offsetof(routeData{}.ethernet))
	slotAddresses  = inRoute(unsafe.Offsetof(routeData{}.addresses))
	slotPorts      = inRoute(unsafe.Offsetof(routeData{}.ports))
	slotOuter      = inRoute(unsafe.Offsetof(routeData{}.outer))
	slotMTU        = inRoute(unsafe.Offsetof(routeData{}.innerMTU))
	slotDevice     = inRoute(unsafe.Offsetof(routeData{}.deviceIndex))
)

const progressAckOffset = int16(unsafe.Offsetof(Progress{}.Ack))

func inRoute(offset uintptr) operand { return inSlot(unsafe.Offsetof(slotData{}.route) + offset) }

// connectionFields names the parts of a connection's key in innerHeaders.
type connectionFields struct{ gatewayAddress, guestAddress, gatewayPort, guestPort int16 }

var (
	inboundFields  = connectionFields{sourceOffset, destinationOffset, sourcePortOffset, destinationPortOffset}
	outboundFields = connectionFields{destinationOffset, sourceOffset, destinationPortOffset, sourcePortOffset}
)

// loadDecapsulation returns the program for the input of the underlay device.
func (path *Path) loadDecapsulation() (*ebpf.Program, error) {
	a := newAssembler()
	a.requireEtherType(unix.ETH_P_IP)
	a.requireContextField(contextPacketType, unix.PACKET_HOST)
	// A message of several datagrams has a tunnel header in each, and may be for several VMs.
	a.requireContextField(contextSegmentSize, 0)
	a.clearStack(scratchWord)
	a.requireTransfer(asm.FnSkbLoadBytes, ethernetSize, outerHeaders, tunnel.Overhead+innerHeadersSize)
	a.requireIPHeader(outerHeaders, unix.IPPROTO_UDP)
	a.requireBits(outerHeaders.add(destinationPortOffset), asm.Half, 0xFFFF, uint32(path.local.Port()))
	a.requirePlainSegment(ethernetSize + tunnel.Overhead)
	a.requireOnlyTimestamps()
	a.requireLease(path, 0)
	a.loadNumber(asm.R3, outerHeaders.add(vniOffset), asm.Word)
	a.emit(asm.RSh.Imm32(asm.R3, 8))
	a.findSlot(path, inboundFields)

	a.lockSlot()
	a.requireConnection(inboundFields)
	a.requireEqual(outerHeaders.add(sourceOffset), slotOuter.add(destinationOffset), 4)
	a.requireEqual(outerHeaders.add(destinationOffset), slotOuter.add(sourceOffset), 4)
	a.requireEqual(outerHeaders.add(sourcePortOffset), slotOuter.add(destinationPortOffset), 2)
	// These cover the VNI, the VM ID, the incarnation, the hop count and all reserved bits.
	a.requireEqual(outerHeaders.add(tunnel.OuterHeaderSize), slotOuter.add(tunnel.OuterHeaderSize), epochOffset-tunnel.OuterHeaderSize)
	a.requireEqual(outerHeaders.add(incarnationOffset), slotOuter.add(incarnationOffset), tunnel.Overhead-incarnationOffset)
	a.advanceProgress(slotGateway, maxGatewayOverlap)
	a.copyWords(savedEthernet, slotEthernet, 12)
	a.copyWords(scratchWord, slotDevice, 4)
	a.unlockSlot()

	a.failureLabel = "drop"
	a.requireResize(-tunnel.Overhead)
	a.requireTransfer(asm.FnSkbStoreBytes, 0, savedEthernet, 12)
	a.countPacket(path, unsafe.Offsetof(controlData{}.toGuest))
	a.load(asm.R1, scratchWord, asm.Word)
	a.emit(asm.Mov.Imm(asm.R2, 0), asm.FnRedirect.Call(), asm.Return())
	a.returnAction("drop", actionDrop)
	a.returnToAgent()
	return a.loadProgram("ovgate_decap")
}

// loadDelivery returns the program for the input of the veth device beside the TAP device tapIndex.
func loadDelivery(tapIndex int) (*ebpf.Program, error) {
	a := newAssembler()
	a.emit(asm.Mov.Imm(asm.R1, int32(tapIndex)), asm.Mov.Imm(asm.R2, unix.BPF_F_INGRESS), asm.FnRedirect.Call(), asm.Return())
	return a.loadProgram("ovgate_deliver")
}

// loadDiversion returns the program for the output of a TAP device. It decides on the guest's packets, because
// only here can one still reach the agent. The veth device innerIndex then completes checksums and segmentation.
func (path *Path) loadDiversion(config PortConfig, outerIndex, innerIndex int) (*ebpf.Program, error) {
	a := newAssembler()
	a.requireGuestSegment(path, config.VNI, 0)
	a.lockSlot()
	a.requireGuestConnection(outerIndex)
	a.requireEqual(guestEthernet.add(6), slotEthernet, 6)
	if !config.IsRedirected {
		a.requireEqual(guestEthernet, slotEthernet.add(6), 6)
	}

	a.emit(asm.Mov.Reg(asm.R3, sizeRegister))
	a.load(asm.R1, inContext(contextSegmentSize), asm.Word)
	a.emit(asm.JEq.Imm32(asm.R1, 0, "compare_mtu"))
	a.requireNot(asm.R1, asm.JLT, minOffloadSegmentSize)
	a.requireNot(sizeRegister, asm.JGT, maxOffloadSize)
	a.loadHeadersSize(asm.R3)
	a.emit(asm.Add.Reg32(asm.R3, asm.R1))
	a.defineLabel("compare_mtu")
	a.requireWithinMTU(asm.R3)

	a.load(asm.R1, slotGuest, asm.Word)
	a.load(asm.R2, slotGateway.add(progressAckOffset), asm.Word)
	a.emit(asm.Sub.Reg32(asm.R1, asm.R2))
	a.requireNot(asm.R1, asm.JGT, maxFlightSize)
	a.advanceProgress(slotGuest, 0)
	a.emit(asm.JEq.Imm32(asm.R5, 0, "unlock"))
	a.store(slotSentAt, timeRegister, asm.DWord)
	a.defineLabel("unlock")
	a.unlockSlot()
	a.emit(asm.Mov.Imm(asm.R1, int32(innerIndex)), asm.Mov.Imm(asm.R2, 0), asm.FnRedirect.Call(), asm.Return())
	a.returnToAgent()
	return a.loadProgram("ovgate_divert")
}

// loadEncapsulation returns the program for the input of the veth device outerIndex. It drops all but the segments
// of that port's connections, because a guest with a network namespace can write to the other end.
func (path *Path) loadEncapsulation(vni model.VNI, outerIndex int) (*ebpf.Program, error) {
	a := newAssembler()
	a.requireContextField(contextSegmentSize, 0)
	a.requireGuestSegment(path, vni, encapsulationGrace)
	// The slot may have been withdrawn since the diversion, so its generation takes the place of its lock.
	a.loadGeneration(timeRegister)
	a.requireNot(timeRegister, asm.JSet, 1)
	a.requireGuestConnection(outerIndex)
	a.requireWithinMTU(sizeRegister)
	a.copyWords(outerHeaders, slotOuter, tunnel.Overhead)
	a.loadGeneration(asm.R1)
	a.emit(asm.JNE.Reg32(asm.R1, timeRegister, a.failureLabel))

	const udpOverhead = tunnel.Overhead - header.IPv4MinimumSize
	a.storeSize(outerHeaders.add(lengthOffset), tunnel.Overhead)
	a.storeSize(outerHeaders.add(udpLengthOffset), udpOverhead)
	a.completeChecksum(outerHeaders.add(checksumOffset), tunnel.Overhead)
	// The UDP length counts twice, and the TCP length of the inner pseudo-header is subtracted.
	a.completeChecksum(outerHeaders.add(udpChecksumOffset), 2*udpOverhead+header.IPv4MinimumSize)
	a.requireResize(tunnel.Overhead)
	a.requireTransfer(asm.FnSkbStoreBytes, ethernetSize, outerHeaders, tunnel.Overhead)
	// The frame was not addressed to the veth device, and a loopback device would keep that type.
	a.requireCall(asm.FnSkbChangeType, asm.Mov.Imm(asm.R2, unix.PACKET_HOST))
	a.countPacket(path, unsafe.Offsetof(controlData{}.fromGuest))
	a.emit(asm.Mov.Imm(asm.R1, int32(path.underlayIndex)), asm.Mov.Imm(asm.R2, 0), asm.Mov.Imm(asm.R3, 0), asm.Mov.Imm(asm.R4, 0),
		asm.FnRedirectNeigh.Call(), asm.Return())
	a.returnAction(rejectLabel, actionDrop)
	return a.loadProgram("ovgate_encap")
}

// requireIPHeader requires an IPv4 packet without options that is no fragment.
func (a *assembler) requireIPHeader(ip operand, protocol uint32) {
	a.requireBits(ip, asm.Byte, 0xFF, 0x45)
	a.requireBits(ip.add(fragmentOffset), asm.Half, 0x3FFF, 0)
	a.requireBits(ip.add(protocolOffset), asm.Byte, 0xFF, protocol)
}

// The values of the byte at tcpSizeOffset.
const sizeWithoutOptions, sizeWithTimestamps = 5 << 4, 8 << 4

// requireOnlyTimestamps requires that a gateway's segment has no other option. The agent has to see each of its SACK blocks.
func (a *assembler) requireOnlyTimestamps() {
	const timestampOptionStart = 0x0101080A
	a.load(asm.R1, innerHeaders.add(tcpSizeOffset), asm.Byte)
	a.emit(asm.JEq.Imm32(asm.R1, sizeWithoutOptions, "has_no_option"))
	a.requireNot(asm.R1, asm.JNE, sizeWithTimestamps)
	a.requireTransfer(asm.FnSkbLoadBytes, ethernetSize+tunnel.Overhead+innerHeadersSize, scratchWord, 4)
	a.requireBits(scratchWord, asm.Word, 0xFFFFFFFF, timestampOptionStart)
	a.defineLabel("has_no_option")
}

// requirePlainSegment requires that innerHeaders, from frameOffset, describe a complete segment with an open window
// and no flag but ACK and PSH. It sets sizeRegister.
func (a *assembler) requirePlainSegment(frameOffset int32) {
	a.requireIPHeader(innerHeaders, unix.IPPROTO_TCP)
	a.requireBits(innerHeaders.add(tcpSizeOffset), asm.Half, 0x0FFF&^uint32(header.TCPFlagPsh), uint32(header.TCPFlagAck))
	a.load(asm.R1, innerHeaders.add(tcpSizeOffset), asm.Byte)
	a.requireNot(asm.R1, asm.JLT, sizeWithoutOptions)
	a.load(asm.R1, innerHeaders.add(windowOffset), asm.Half)
	a.requireNot(asm.R1, asm.JEq, 0)
	a.loadNumber(sizeRegister, innerHeaders.add(lengthOffset), asm.Half)
	a.loadHeadersSize(asm.R1)
	a.load(asm.R2, inContext(contextLength), asm.Word)
	a.emit(asm.Sub.Imm32(asm.R2, frameOffset), asm.JLT.Reg32(sizeRegister, asm.R1, a.failureLabel), asm.JGT.Reg32(sizeRegister, asm.R2, a.failureLabel))
}

// requireGuestSegment reads a guest's frame, which must have no padding, and finds its slot.
func (a *assembler) requireGuestSegment(path *Path, vni model.VNI, grace time.Duration) {
	a.requireEtherType(unix.ETH_P_IP)
	a.clearStack(scratchWord)
	a.requireTransfer(asm.FnSkbLoadBytes, 0, guestEthernet, ethernetSize+innerHeadersSize)
	a.requirePlainSegment(ethernetSize)
	a.load(asm.R1, inContext(contextLength), asm.Word)
	a.emit(asm.Sub.Reg32(asm.R1, sizeRegister))
	a.requireNot(asm.R1, asm.JNE, ethernetSize)
	a.requireLease(path, grace)
	a.emit(asm.Mov.Imm32(asm.R3, int32(vni)))
	a.findSlot(path, outboundFields)
}

// loadHeadersSize takes a plain segment, whose reserved bits are 0.
func (a *assembler) loadHeadersSize(target asm.Register) {
	a.load(target, innerHeaders.add(tcpSizeOffset), asm.Byte)
	a.emit(asm.RSh.Imm32(target, 2), asm.Add.Imm32(target, header.IPv4MinimumSize))
}

// requireLease sets timeRegister.
func (a *assembler) requireLease(path *Path, grace time.Duration) {
	a.emit(asm.FnKtimeGetNs.Call(), asm.Mov.Reg(timeRegister, asm.R0), asm.LoadMapValue(asm.R1, path.control.FD(), uint32(unsafe.Offsetof(controlData{}.leaseEnd))))
	a.load(asm.R1, operand{asm.R1, 0}, asm.DWord)
	a.emit(asm.Add.Imm(asm.R1, int32(grace)), asm.JGE.Reg(timeRegister, asm.R1, a.failureLabel))
}

// findSlot takes the VNI in R3, and sets slotRegister as computeSlotIndex does.
func (a *assembler) findSlot(path *Path, fields connectionFields) {
	multiply := asm.Mul.Imm32(asm.R3, hashMultiplier-1<<32)
	addField := func(offset int16, size asm.Size) {
		a.loadNumber(asm.R1, innerHeaders.add(offset), size)
		a.emit(asm.Add.Reg32(asm.R3, asm.R1), multiply)
	}
	a.emit(multiply)
	addField(fields.guestAddress, asm.Word)
	addField(fields.gatewayAddress, asm.Word)
	addField(fields.guestPort, asm.Half)
	addField(fields.gatewayPort, asm.Half)
	a.emit(asm.RSh.Imm32(asm.R3, 32-slotIndexBits))
	a.store(scratchWord, asm.R3, asm.Word)
	a.loadAddress(asm.R2, scratchWord)
	a.emit(asm.LoadMapPtr(asm.R1, path.slots.FD()), asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, a.failureLabel), asm.Mov.Reg(slotRegister, asm.R0))
}

const unlockAndRejectLabel = "unlock_and_reject"

// lockSlot requires an armed slot. It does not wait for another processor, since the agent can take any packet.
func (a *assembler) lockSlot() {
	a.emit(asm.Mov.Imm(asm.R0, stateArmed), asm.Mov.Imm(asm.R1, stateBusy), newAtomic(asm.CmpXchg, slotState, asm.R1, asm.Word))
	a.requireNot(asm.R0, asm.JNE, stateArmed)
	a.failureLabel = unlockAndRejectLabel
}

func (a *assembler) unlockSlot() {
	a.emit(asm.Mov.Imm(asm.R1, stateArmed), newAtomic(asm.Xchg, slotState, asm.R1, asm.Word))
}

// returnToAgent ends a program that has used lockSlot.
func (a *assembler) returnToAgent() {
	a.defineLabel(unlockAndRejectLabel)
	a.unlockSlot()
	a.returnAction(rejectLabel, actionContinue)
}

// loadGeneration is also a memory barrier.
func (a *assembler) loadGeneration(target asm.Register) {
	a.emit(asm.Mov.Imm(target, 0), newAtomic(asm.FetchAdd, slotGeneration, target, asm.Word))
}

func (a *assembler) requireConnection(fields connectionFields) {
	a.requireEqual(innerHeaders.add(fields.gatewayAddress), slotAddresses, 4)
	a.requireEqual(innerHeaders.add(fields.guestAddress), slotAddresses.add(4), 4)
	a.requireEqual(innerHeaders.add(fields.gatewayPort), slotPorts, 2)
	a.requireEqual(innerHeaders.add(fields.guestPort), slotPorts.add(2), 2)
}

// requireGuestConnection also requires that the slot belongs to the port with the veth device outerIndex.
func (a *assembler) requireGuestConnection(outerIndex int) {
	a.requireConnection(outboundFields)
	a.load(asm.R1, slotDevice, asm.Word)
	a.requireNot(asm.R1, asm.JNE, int32(outerIndex))
}

func (a *assembler) requireWithinMTU(size asm.Register) {
	a.load(asm.R1, slotMTU, asm.Word)
	a.emit(asm.JGT.Reg32(size, asm.R1, a.failureLabel))
}

// advanceProgress requires that the segment continues progress, repeats at most maxOverlap bytes, and has new data or acknowledges more.
// So it overtakes no data that waits for the agent, and the agent sees every retransmission, probe and duplicate ACK. R5 gets the new data's size.
func (a *assembler) advanceProgress(progress operand, maxOverlap int32) {
	a.loadNumber(asm.R1, innerHeaders.add(sequenceOffset), asm.Word)
	a.load(asm.R3, progress, asm.Word)
	a.emit(asm.Mov.Reg32(asm.R2, asm.R3), asm.Sub.Reg32(asm.R2, asm.R1))
	a.requireNot(asm.R2, asm.JGT, maxOverlap)
	a.loadHeadersSize(asm.R1)
	a.emit(asm.Mov.Reg32(asm.R5, sizeRegister), asm.Sub.Reg32(asm.R5, asm.R1), asm.Sub.Reg32(asm.R5, asm.R2))
	a.requireNot(asm.R5, asm.JSLT, 0)
	a.loadNumber(asm.R4, innerHeaders.add(ackOffset), asm.Word)
	a.load(asm.R1, progress.add(progressAckOffset), asm.Word)
	a.emit(asm.Mov.Reg32(asm.R2, asm.R4), asm.Sub.Reg32(asm.R2, asm.R1))
	a.requireNot(asm.R2, asm.JSLT, 0)
	a.emit(asm.Or.Reg32(asm.R2, asm.R5))
	a.requireNot(asm.R2, asm.JEq, 0)
	a.emit(asm.Add.Reg32(asm.R3, asm.R5))
	a.store(progress, asm.R3, asm.Word)
	a.store(progress.add(progressAckOffset), asm.R4, asm.Word)
}

func (a *assembler) storeSize(target operand, overhead int32) {
	a.emit(asm.Mov.Reg32(asm.R1, sizeRegister), asm.Add.Imm32(asm.R1, overhead))
	a.storeNumber(target, asm.R1)
}

// completeChecksum adds sizeRegister and addend to the sum in field, and complements it. A UDP checksum
// must not be 0, so the result is the other representation of that.
func (a *assembler) completeChecksum(field operand, addend int32) {
	a.loadNumber(asm.R2, field, asm.Half)
	a.emit(asm.Add.Reg32(asm.R2, sizeRegister), asm.Add.Imm32(asm.R2, addend), asm.Mod.Imm32(asm.R2, 0xFFFF), asm.Xor.Imm32(asm.R2, 0xFFFF))
	a.storeNumber(field, asm.R2)
}

// countPacket takes the offset of a trafficData in controlData.
func (a *assembler) countPacket(path *Path, offset uintptr) {
	a.emit(asm.LoadMapValue(asm.R1, path.control.FD(), uint32(offset)), asm.Mov.Imm(asm.R2, 1),
		newAtomic(asm.AddAtomic, operand{asm.R1, int16(unsafe.Offsetof(trafficData{}.packetCount))}, asm.R2, asm.DWord),
		newAtomic(asm.AddAtomic, operand{asm.R1, int16(unsafe.Offsetof(trafficData{}.byteCount))}, sizeRegister, asm.DWord))
}
