package store

import (
	"bytes"
	"compress/gzip"
	"math"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

func FuzzParseMembers(f *testing.F) {
	f.Add("a=10.0.0.1:2380,b=[::1]:2380,c=c.example:1")
	f.Add("a=host/path:1")
	f.Fuzz(func(t *testing.T, text string) {
		members, err := ParseMembers(strings.Split(text, ","))
		if err != nil {
			return
		}
		for _, member := range members {
			// ServeHTTP compares this URL with the one that etcd sends.
			if urls := types.MustNewURLs([]string{member.formatURL()}).StringSlice(); !slices.Equal(urls, []string{member.formatURL()}) {
				t.Errorf("etcd renders %q as %q", member.formatURL(), urls)
			}
		}
	})
}

func FuzzDecodeReplica(f *testing.F) {
	f.Add([]byte(`{"commit_index":2,"snapshot":{"term":1,"index":1},"entries":[{"Term":1,"Index":2}]}` + "\ndatabase"))
	f.Add([]byte(`{"commit_index":1,"snapshot":{"term":1,"index":1},"entries":[null]}` + "\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		log, _, err := decodeReplica(bytes.NewReader(stream))
		if err != nil {
			return
		}
		if last := log.lastEntry(); last.Index != log.Snapshot.Index+uint64(len(log.Entries)) || log.CommitIndex > last.Index {
			t.Errorf("accepted an inconsistent log: %+v", log)
		}
	})
}

func FuzzDecodeBackup(f *testing.F) {
	f.Add([]byte(`{"format":"ovgate-backup-v1","revision":5}` + "\n" + `{"key":"YQ==","value":"Yg=="}` + "\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		var stream bytes.Buffer
		compressor := gzip.NewWriter(&stream)
		if _, err := compressor.Write(content); err != nil || compressor.Close() != nil {
			t.Fatal("compress the input: ", err)
		}
		if VerifyBackup(bytes.NewReader(stream.Bytes()[:stream.Len()-1])) == nil {
			t.Error("accepted a truncated backup")
		}
		header, _, err := decodeBackup(&stream)
		if revision := header.Revision; err == nil && (revision < 1 || revision > math.MaxInt64/2) {
			t.Errorf("accepted revision %d, which leaves no room for later ones", revision)
		}
	})
}
