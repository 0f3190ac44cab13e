package client

import "github.com/ovgate/ovgate/internal/protocol/frame"

// ReportDiscardedData tells the gateway that the guest has written bytes whose reader has gone, while the upload continues.
// The gateway then resets a running guest that takes none of the upload for its client timeout. The caller keeps reading.
func (conn *Conn) ReportDiscardedData() {
	conn.mutex.Lock()
	conn.hasDiscardedData = true
	conn.mutex.Unlock()
	conn.queueControl(frame.AppendHeader(nil, frame.TypeDiscard, 0))
}
