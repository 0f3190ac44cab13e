package statefile

import (
	"bufio"
	"errors"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

type writer struct {
	path string
	// file is nil before the first snapshot and after an error.
	file                       *os.File
	snapshotSize, appendedSize int
}

func (output *writer) needsSnapshot() bool {
	return output.file == nil || output.appendedSize > output.snapshotSize+maxAppendedSize
}

func (output *writer) write(record *ovgatev1.HostStateRecord, isSnapshot bool) (err error) {
	if !isSnapshot {
		size, err := writeRecord(output.file, "", record)
		output.appendedSize += size
		return err
	}
	output.close()
	temporaryPath := output.path + ".new"
	if output.file, err = os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	output.appendedSize = 0
	if output.snapshotSize, err = writeRecord(output.file, fileHeader, record); err != nil {
		return err
	}
	return os.Rename(temporaryPath, output.path)
}

// writeRecord writes prefix and record, in one system call if they are small.
func writeRecord(file io.Writer, prefix string, record *ovgatev1.HostStateRecord) (size int, err error) {
	buffered := bufio.NewWriterSize(file, 512)
	_, prefixErr := buffered.WriteString(prefix)
	size, err = protodelim.MarshalTo(buffered, record)
	return size, errors.Join(prefixErr, err, buffered.Flush())
}

func (output *writer) close() {
	if output.file != nil {
		output.file.Close()
		output.file = nil
	}
}
