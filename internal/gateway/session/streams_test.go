package session

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/stream"
)

// transfer is a script whose peers send within their credit, and record the bytes that they get.
type transfer struct {
	script
	uploaded, downloaded         []byte
	uploadCredit, downloadWindow int
	// reclaimedSize is the credit for which the session has asked.
	reclaimedSize int
	// windowStep, unless it is 0, replaces tcp.WindowUnit as the result of GetGuestWindowStep.
	windowStep int
}

func openTransfer(account *Account) *transfer {
	x := &transfer{script: script{now: time.Second}, uploadCredit: frame.InitialCredit, downloadWindow: tcp.InitialWindow}
	x.Start(x, x, account, ConnectTimeout, x.now)
	x.OnGuestConnected(x.now)
	return x
}

func newLimits(growthBudget int64) *Limits {
	return &Limits{GuestWindow: tcp.InitialWindow, GrowthBudget: growthBudget, ClientTimeout: clientTimeout}
}

func (x *transfer) WriteToGuest(data []byte)       { x.uploaded = append(x.uploaded, data...) }
func (x *transfer) SendCredit(increment, _ int)    { x.uploadCredit += increment }
func (x *transfer) GrantGuestWindow(increment int) { x.downloadWindow += increment }
func (x *transfer) GetGuestWindowStep() int        { return max(x.windowStep, tcp.WindowUnit) }
func (x *transfer) AdmitOutput(size int) int       { return min(x.script.AdmitOutput(size), 30000) }

func (x *transfer) SendData(data []byte) {
	x.downloaded = append(x.downloaded, data...)
	x.queuedSize += len(data)
}

func (x *transfer) ReclaimCredit(size int) bool {
	x.reclaimedSize = size
	return false
}

func (x *transfer) ShrinkGuestWindow(decrement int) bool {
	x.downloadWindow -= decrement
	return true
}

// sendFromClient sends as much of data as the credit allows, and returns the rest.
func (x *transfer) sendFromClient(data []byte) []byte {
	size := min(len(data), x.uploadCredit)
	x.uploadCredit -= size
	x.OnClientData(data[:size], x.now)
	return data[size:]
}

func (x *transfer) sendFromGuest(data []byte) []byte {
	size := min(len(data), x.downloadWindow)
	x.downloadWindow -= size
	x.OnGuestData(data[:size], x.now)
	return data[size:]
}

func (x *transfer) answerReclaim() {
	if size := x.reclaimedSize; size > 0 && x.uploadCredit >= size && !x.ToGuest.HasFin() {
		x.uploadCredit -= size
		x.OnClientRelease(size, x.now)
	}
	x.reclaimedSize = 0
}

// growWindows exchanges data as fast as the session allows, until its windows have stopped growing.
func (x *transfer) growWindows() {
	x.OnClientCredit(stream.UnlimitedCredit, x.now)
	for range 10 {
		x.sendFromClient(make([]byte, x.uploadCredit))
		events["ack-data"](&x.script)
		x.sendFromGuest(make([]byte, x.downloadWindow))
		x.uploaded, x.downloaded = nil, nil
		x.queuedSize = 0
		x.OnTimer(x.now)
	}
}

// getExposure returns the bytes that the gateway would hold if both peers sent all that they may.
func (x *transfer) getExposure() int {
	return x.uploadCredit + x.ToGuest.Queued() + x.downloadWindow + x.ToClient.Queued() + x.queuedSize
}

func TestRandomTransferIsExactWithinItsMemory(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, payload := rand.New(source), make([]byte, 3<<20)
		_, _ = source.Read(payload)
		limits := newLimits(int64(seed) << 17)
		limits.GuestWindow >>= seed % 3
		x := openTransfer(limits.GetAccount("tenant"))
		upload, download, granted := payload, payload, frame.InitialCredit
		for len(x.downloaded) < len(payload) || len(x.uploaded) < len(payload) {
			switch random.IntN(7) {
			case 0:
				upload = x.sendFromClient(upload)
			case 1:
				download = x.sendFromGuest(download)
			case 2:
				x.OnGuestAcknowledged(min(x.ToGuest.Queued(), random.IntN(200000)), false, x.now)
			case 3:
				increment := random.IntN(80000)
				granted += increment
				x.OnClientCredit(increment, x.now)
			case 4:
				x.isBlocked = random.IntN(3) == 0
				x.Flush(x.now)
			case 5:
				x.queuedSize -= min(x.queuedSize, random.IntN(80000))
			case 6:
				x.answerReclaim()
			}
			x.advanceTime(time.Millisecond)
			if random.IntN(50) == 0 {
				x.advanceTime(5 * time.Second)
			}
			covered := frame.InitialCredit + limits.GuestWindow + unreservedOutputSize + int(limits.reserved.Load())
			if x.state != Open || len(x.downloaded) > granted || x.getExposure() > covered || limits.reserved.Load() > limits.GrowthBudget/2 || x.now > time.Hour {
				t.Fatalf("seed %d at %s: state %s, %d bytes sent with a credit of %d, exposure of %d bytes with %d covered",
					seed, x.now, stateNames[x.state], len(x.downloaded), granted, x.getExposure(), covered)
			}
		}
		x.OnClientLoss(LossAbort, x.now)
		if !bytes.Equal(x.downloaded, payload) || !bytes.Equal(x.uploaded, payload) || limits.reserved.Load() != 0 {
			t.Errorf("seed %d: a stream differs from its payload, or the %d reserved bytes are not 0", seed, limits.reserved.Load())
		}
	}
}

func TestDataBeyondCreditIsRefused(t *testing.T) {
	x := openTransfer(newLimits(0).GetAccount("tenant"))
	x.OnClientData(make([]byte, frame.InitialCredit+1), x.now)
	if x.state != Failed || len(x.uploaded) > 0 {
		t.Errorf("the state is %s and the guest got %d bytes, expected Failed and 0", stateNames[x.state], len(x.uploaded))
	}
}

// The segment that fills a gap makes TCP deliver up to a whole window at once.
func TestNothingIsHeldThatTheClientCanTake(t *testing.T) {
	x := openTransfer(newLimits(1 << 30).GetAccount("tenant"))
	x.growWindows()
	size := x.downloadWindow
	x.sendFromGuest(make([]byte, size))
	if size < tcp.MaxWindow/2 || !x.IsFlushed() {
		t.Errorf("%d of %d bytes are held, expected none of at least %d", x.ToClient.Queued(), size, tcp.MaxWindow/2)
	}
}

func TestIdleSessionsReturnTheirGrowthUnderPressure(t *testing.T) {
	for growthBudget, expected := range map[int64]int64{64 << 20: 0, 1 << 30: frame.MaxWindow + maxGuestWindow - 2*frame.InitialCredit} {
		limits := newLimits(growthBudget)
		x := openTransfer(limits.GetAccount("tenant"))
		x.growWindows()
		for range 5 {
			x.sendFromClient([]byte("keystroke"))
			x.runSteps(t, "ack-data 1s")
			x.answerReclaim()
		}
		if actual := limits.reserved.Load(); actual != expected || x.state != Open {
			t.Errorf("%d of %d bytes are reserved in state %s, expected %d", actual, growthBudget, stateNames[x.state], expected)
		}
	}
}

func TestRepeatedReleaseKeepsTheInitialCredit(t *testing.T) {
	limits := newLimits(256 << 10)
	x := openTransfer(limits.GetAccount("tenant"))
	x.sendFromClient(make([]byte, frame.InitialCredit))
	x.runSteps(t, "ack-data")
	x.OnTimer(x.now + 5*time.Second)
	size := x.reclaimedSize
	for range 3 {
		x.reclaimedSize = size
		x.answerReclaim()
	}
	if size == 0 || x.state != Open || x.uploadCredit != frame.InitialCredit || limits.reserved.Load() != 0 {
		t.Errorf("after three releases of %d bytes: state %s, credit %d, %d bytes reserved; expected Open, the initial credit and 0",
			size, stateNames[x.state], x.uploadCredit, limits.reserved.Load())
	}
}

func TestTenantLeavesMemoryToOthers(t *testing.T) {
	limits := newLimits(8 << 20)
	for range 100 {
		openTransfer(limits.GetAccount("busy")).growWindows()
	}
	x := openTransfer(limits.GetAccount("other"))
	x.growWindows()
	if size := x.ToGuest.Window.Size(); size < 512<<10 {
		t.Errorf("the other tenant's window has %d bytes, expected at least 512 KiB", size)
	}
}
