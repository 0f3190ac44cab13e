package cli

import (
	"errors"
	"time"
)

// minDiscardedWriteCount limits the share of the timeout that one gap between writes takes, since it may be a pause of the VM.
const minDiscardedWriteCount = 10

var errUploadStalled = errors.New("the guest writes without reading")

// discardWriter takes the download of a local program that has closed. It fails once the guest has kept
// writing for timeout without taking more of the upload.
type discardWriter struct {
	getUploadedSize func() int64
	timeout         time.Duration

	uploadedSize int64
	writtenAt    time.Time
	stalledFor   time.Duration
}

func (writer *discardWriter) Write(data []byte) (int, error) {
	if size := writer.getUploadedSize(); size != writer.uploadedSize {
		writer.uploadedSize, writer.stalledFor = size, 0
	} else {
		writer.stalledFor += min(time.Since(writer.writtenAt), writer.timeout/minDiscardedWriteCount)
	}
	if writer.writtenAt = time.Now(); writer.stalledFor >= writer.timeout {
		return 0, errUploadStalled
	}
	return len(data), nil
}
