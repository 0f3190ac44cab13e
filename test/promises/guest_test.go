package promises

import (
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
)

const (
	// guestCommand is the argument that makes the test binary the program of a linux VM.
	guestCommand = "serve-guest"
	guestPort    = 7000
)

// guest verifies each request stream and answers every byte with one of the reply stream. It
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

func (g *guest) serveConnection(connection *net.TCPConn) {
	defer connection.Close()
	buffer := make([]byte, 32<<10)
	count, err := io.ReadAtLeast(connection, buffer, blockSize)
	if err != nil {
		return
	}
	record := guestRecord{SessionID: binary.BigEndian.Uint64(buffer[16:])}
	g.writeRecord(record)
	requests, replies := stream{requestMarker, getVMTag(g.name), record.SessionID}, stream{replyMarker, getVMTag(g.name), record.SessionID}
	for record.Result = resultReset; err == nil; {
		if err = requests.checkBytes(record.ReceivedBytes, buffer[:count]); err != nil {
			record.Result = resultCorrupt
			break
		}
		_, err = connection.Write(replies.getBytes(record.ReceivedBytes, count))
		if record.ReceivedBytes += count; err == nil {
			count, err = connection.Read(buffer)
		}
	}
	if errors.Is(err, io.EOF) {
		record.Result = resultEOF
	}
	record.Detail = err.Error()
	g.writeRecord(record)
}
