package promises

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// guestCommand is the argument that makes the test binary the program of a linux VM.
	guestCommand = "serve-guest"
	guestPort    = 7000
	// A socket is reported after each stalledPollCount polls that found bytes due and no new ACK.
	socketPollInterval = 400 * time.Millisecond
	stalledPollCount   = 3
)

// guest verifies each request stream and sends the reply stream as the session's behavior says. It
// writes guestRecords to stdout, and a first one without a session when it listens.
type guest struct {
	name  string
	mutex sync.Mutex
}

func runGuest(name string) error {
	g := &guest{name: name}
	// A raw socket also sees the packets that the guest's TCP refuses.
	packets, err := net.ListenPacket("ip4:tcp", "0.0.0.0")
	if err != nil {
		return err
	}
	// Without keepalives, only ovgate can end an idle connection.
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: guestPort})
	if err != nil {
		return err
	}
	g.writeRecord(guestRecord{})
	go g.inspectPackets(packets)
	go g.watchExecution()
	for {
		connection, err := listener.AcceptTCP()
		if err != nil {
			return err
		}
		_ = connection.SetKeepAlive(false)
		go g.serveConnection(connection)
	}
}

func (g *guest) writeRecord(record guestRecord) {
	record.VM, record.Time = g.name, time.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(record) // SIGPIPE ends the program if nobody reads.
}

func (g *guest) inspectPackets(packets net.PacketConn) {
	buffer := make([]byte, 1<<16)
	for {
		count, source, err := packets.ReadFrom(buffer)
		if err != nil {
			return
		}
		_, block, _ := bytes.Cut(buffer[:count], []byte(requestMarker))
		if len(block) >= 16 && binary.BigEndian.Uint64(block) != getVMTag(g.name) {
			g.writeRecord(guestRecord{SessionID: binary.BigEndian.Uint64(block[8:]), Result: resultForeign, Detail: fmt.Sprint("packet from ", source)})
		}
	}
}

func (g *guest) serveConnection(socket *net.TCPConn) {
	defer socket.Close()
	input := bufio.NewReaderSize(socket, 32<<10)
	block, err := input.Peek(blockSize)
	if err != nil {
		return
	}
	id, tag := binary.BigEndian.Uint64(block[16:]), getVMTag(g.name)
	g.writeRecord(guestRecord{SessionID: id})
	go g.watchSocket(socket, id)
	c := &guestConnection{socket, input, stream{requestMarker, tag, id}, stream{replyMarker, tag, id}, guestRecord{SessionID: id, Result: resultReset}}
	err = c.runBehavior()
	if errors.Is(err, io.EOF) {
		c.record.Result = resultEOF
	} else {
		_ = socket.SetLinger(0)
	}
	if errors.Is(err, errGuestAbort) {
		c.record.Result = resultAborted
	}
	c.record.Detail = err.Error()
	g.writeRecord(c.record)
}

// watchExecution records each interval of over socketPollInterval in which the program was paused or had no CPU.
func (g *guest) watchExecution() {
	for {
		start := time.Now()
		time.Sleep(minStall)
		if gap := (span{start.Add(minStall), time.Now()}); gap.getDuration() > socketPollInterval {
			g.writeRecord(guestRecord{Result: resultStalled, Stalls: []span{gap}})
		}
	}
}

// watchSocket records the TCP state of a stalled connection, for the diagnosis of a violation. It
// returns when connection is closed.
func (g *guest) watchSocket(connection *net.TCPConn, sessionID uint64) {
	var ackedBytes uint64
	for pollCount := 0; ; {
		time.Sleep(socketPollInterval)
		var info *unix.TCPInfo
		if controlSocket(connection, func(descriptor int) (err error) {
			info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		}) != nil {
			return
		}
		if pollCount++; info.Bytes_acked != ackedBytes || info.Unacked+info.Notsent_bytes == 0 {
			ackedBytes, pollCount = info.Bytes_acked, 0
		} else if pollCount%stalledPollCount == 0 {
			g.writeRecord(guestRecord{SessionID: sessionID, Result: resultStalled, Detail: fmt.Sprintf(
				"ca_state:%d rto_us:%d backoff:%d rtt_us:%d cwnd:%d unacked:%d sacked:%d lost:%d retrans:%d notsent:%d snd_wnd:%d pacing_rate:%d lastsnd_ms:%d lastack_ms:%d",
				info.Ca_state, info.Rto, info.Backoff, info.Rtt, info.Snd_cwnd, info.Unacked, info.Sacked, info.Lost, info.Retrans,
				info.Notsent_bytes, info.Snd_wnd, info.Pacing_rate, info.Last_data_sent, info.Last_ack_recv)})
		}
	}
}
