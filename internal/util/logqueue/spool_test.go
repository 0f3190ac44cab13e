package logqueue

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSpoolListsExactlyThePendingRecords(t *testing.T) {
	const ringSize = 200
	random, memory := rand.New(rand.NewPCG(1, 2)), make([]byte, spoolHeaderSize+ringSize)
	ring := newSpool(memory)
	var records [][]byte
	var offsets []int
	for step := range 20000 {
		if len(records) > 0 && random.IntN(100) < 48 {
			index := random.IntN(min(len(records), 3))
			ring.removeRecord(offsets[index])
			records, offsets = slices.Delete(records, index, index+1), slices.Delete(offsets, index, index+1)
		} else {
			record := bytes.Repeat([]byte{byte(step)}, random.IntN(40))
			if offset := ring.addRecord(record); offset != notSpooled {
				records, offsets = append(records, record), append(offsets, offset)
			} else if len(records) == 0 {
				t.Fatalf("step %d: the empty spool refused %d bytes", step, len(record))
			}
		}
		if listed := newSpool(slices.Clone(memory)).listRecords(); !slices.EqualFunc(listed, records, bytes.Equal) {
			t.Fatalf("step %d: the spool has %v, expected %v", step, listed, records)
		}
	}
}

func FuzzListRecords(f *testing.F) {
	memory := make([]byte, 64)
	newSpool(memory).addRecord([]byte("record\n"))
	f.Add(memory)
	f.Add(bytes.Repeat([]byte{255}, spoolHeaderSize+1))
	f.Fuzz(func(t *testing.T, content []byte) {
		if len(content) <= spoolHeaderSize {
			return
		}
		if size := len(bytes.Join(newSpool(slices.Clone(content)).listRecords(), nil)); size > len(content) {
			t.Errorf("the records have %d bytes, expected at most the spool's %d", size, len(content))
		}
	})
}
