package relay

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// peekInput copies the next bytes of a pipe, socket or regular file into buffer, without waiting for
// them. It consumes nothing, so a refused session leaves the input to the next command.
func peekInput(input io.Reader, buffer []byte) (count int) {
	file, ok := input.(*os.File)
	if !ok {
		return 0
	}
	shared, err := newSharedFile(file)
	if err != nil {
		return 0
	}
	err = controlDescriptor(shared.raw, func(descriptor int) (err error) {
		switch mode := shared.info.Mode(); {
		case mode&os.ModeSocket != 0:
			count, _, err = unix.Recvfrom(descriptor, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		case mode&os.ModeNamedPipe != 0:
			count, err = peekPipe(descriptor, buffer)
		case mode.IsRegular() && shared.info.Size() > 0: // A file of size 0 may be a stream of the kernel.
			count, err = peekFile(descriptor, buffer)
		}
		return err
	})
	if err != nil {
		return 0
	}
	return count
}

func peekPipe(descriptor int, buffer []byte) (int, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return 0, err
	}
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	_, teeErr := unix.Tee(descriptor, ends[1], len(buffer), unix.SPLICE_F_NONBLOCK)
	count, readErr := unix.Read(ends[0], buffer)
	return count, errors.Join(teeErr, readErr)
}

func peekFile(descriptor int, buffer []byte) (int, error) {
	offset, err := unix.Seek(descriptor, 0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	return unix.Pread(descriptor, buffer, offset)
}
