package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"

	"go.etcd.io/bbolt"
)

// The layout of bbolt's file format, version 2.
const (
	pageHeaderBytes   = 16 // ID (8), flags (2), element count (2), overflow page count (4)
	pageElementBytes  = 16
	bucketHeaderBytes = 16 // root page ID (8), which is 0 if the page follows inline; sequence (8)

	branchPageFlag    = 1
	leafPageFlag      = 2
	bucketElementFlag = 1
)

// pageChecker checks the B+ trees of one transaction. bbolt's Tx.Check cannot replace it: on a
// damaged file it panics on a goroutine of its own, and a cursor follows a cycle without end.
type pageChecker struct {
	file      *os.File
	pageBytes uint64
	isVisited []bool // by page ID
}

// checkPages panics if an element exceeds its page; the caller must use convertPanic.
func checkPages(tx *bbolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	pageBytes := uint64(tx.DB().Info().PageSize)
	checker := pageChecker{file: file, pageBytes: pageBytes, isVisited: make([]bool, uint64(tx.Size())/pageBytes)}
	return checker.checkSubtree(uint64(tx.Cursor().Bucket().Root()), nil, nil)
}

// checkSubtree requires keys that start with firstKey and stay below endKey. nil means no bound.
func (c *pageChecker) checkSubtree(id uint64, firstKey, endKey []byte) error {
	page, err := c.readPages(id, 1, nil)
	if err != nil {
		return err
	}
	if storedID := binary.NativeEndian.Uint64(page); storedID != id {
		return fmt.Errorf("page %d has the ID %d", id, storedID)
	}
	if page, err = c.readPages(id+1, uint64(binary.NativeEndian.Uint32(page[12:])), page); err == nil {
		err = c.checkElements(page[:len(page):len(page)], firstKey, endKey)
	}
	if err != nil {
		return fmt.Errorf("page %d: %w", id, err)
	}
	return nil
}

// readPages appends pageCount pages to buffer.
func (c *pageChecker) readPages(firstID, pageCount uint64, buffer []byte) ([]byte, error) {
	for offset := range pageCount {
		id := firstID + offset
		if id >= uint64(len(c.isVisited)) || c.isVisited[id] {
			return nil, fmt.Errorf("page %d is out of range or has two references", id)
		}
		c.isVisited[id] = true
	}
	length := len(buffer)
	buffer = append(buffer, make([]byte, pageCount*c.pageBytes)...)
	_, err := c.file.ReadAt(buffer[length:], int64(firstID*c.pageBytes))
	return buffer, err
}

func (c *pageChecker) checkElements(page, firstKey, endKey []byte) error {
	order := binary.NativeEndian
	flags, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	if flags != leafPageFlag && flags != branchPageFlag || count == 0 && (flags == branchPageFlag || firstKey != nil) {
		return fmt.Errorf("invalid header with flags %#x and %d elements", flags, count)
	}
	for index := count - 1; index >= 0; index-- {
		element := page[pageHeaderBytes+index*pageElementBytes:]
		var key []byte
		var err error
		if flags == branchPageFlag { // key offset (4), key size (4), child page ID (8)
			key = element[order.Uint32(element):][:order.Uint32(element[4:])]
			err = c.checkSubtree(order.Uint64(element[8:]), key, endKey)
		} else { // flags (4), key offset (4), key size (4), value size (4)
			data := element[order.Uint32(element[4:]):]
			key = data[:order.Uint32(element[8:])]
			if value := data[len(key):][:order.Uint32(element[12:])]; order.Uint32(element)&bucketElementFlag != 0 {
				err = c.checkBucket(value[:len(value):len(value)])
			}
		}
		if err != nil {
			return err
		}
		if len(key) == 0 || endKey != nil && bytes.Compare(key, endKey) >= 0 || index == 0 && firstKey != nil && !bytes.Equal(key, firstKey) {
			return fmt.Errorf("key of element %d is out of order", index)
		}
		endKey = key
	}
	return nil
}

func (c *pageChecker) checkBucket(value []byte) error {
	if rootID := binary.NativeEndian.Uint64(value); rootID != 0 {
		return c.checkSubtree(rootID, nil, nil)
	}
	return c.checkElements(value[bucketHeaderBytes:], nil, nil)
}
