package logqueue

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	spoolPrefix = "log-spool-"
	// A file of 19bcf43 has the offset of its first pending line in 8 bytes, and then the lines.
	lineFilePrefix = "pending-log-"
)

// StartSpool keeps each queued or later record in a memory-mapped file in directory until the output has it.
// Write can wait for a disk unless directory is on tmpfs. StartSpool is not called again after a success.
func (writer *Writer) StartSpool(directory string) error {
	file, err := os.CreateTemp(directory, spoolPrefix)
	if err != nil {
		return err
	}
	defer file.Close()
	// The lock has its own open file description, because the kernel may release a mapping only after the process has ended.
	lock, err := os.Open(file.Name())
	if err == nil {
		// Without the allocation, a full file system would cause SIGBUS.
		err = errors.Join(unix.Flock(int(lock.Fd()), unix.LOCK_EX), unix.Fallocate(int(file.Fd()), 0, 0, spoolSize))
	}
	var memory []byte
	if err == nil {
		memory, err = unix.Mmap(int(file.Fd()), 0, spoolSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("map %d bytes of %s: %w", spoolSize, file.Name(), err), os.Remove(file.Name()), lock.Close())
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.spool, writer.spoolLock = newSpool(memory), lock
	for index, record := range writer.records {
		writer.records[index].spoolOffset = writer.spool.addRecord(record.text)
	}
	return nil
}

// RecoverSpools queues the records that ended processes have left in directory, and removes their files.
func (writer *Writer) RecoverSpools(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		switch path := filepath.Join(directory, entry.Name()); {
		case strings.HasPrefix(entry.Name(), spoolPrefix):
			err = errors.Join(err, writer.recoverFile(path, func(content []byte) [][]byte { return newSpool(content).listRecords() }))
		case strings.HasPrefix(entry.Name(), lineFilePrefix):
			err = errors.Join(err, writer.recoverFile(path, decodeLineFile))
		}
	}
	return err
}

func decodeLineFile(content []byte) [][]byte {
	content = content[min(binary.BigEndian.Uint64(content), uint64(len(content))):]
	return slices.Collect(bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]))
}

// recoverFile leaves a file that another process has locked or recovered.
func (writer *Writer) recoverFile(path string, decode func(content []byte) [][]byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Stat_t
	// The process of an empty file may have yet to lock it.
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil || unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink == 0 || status.Size <= spoolHeaderSize {
		return nil
	}
	content := make([]byte, status.Size)
	if _, err := io.ReadFull(file, content); err != nil {
		return err
	}
	writer.mutex.Lock()
	for _, record := range decode(content) {
		writer.queueRecord(record, writer.spool.addRecord(record))
	}
	writer.mutex.Unlock()
	// The mapping of an ended process may remain for a moment, and would keep the space that the next spool needs.
	return errors.Join(os.Remove(path), file.Truncate(0))
}
