package feed

import (
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzDecodeHistoryHeader(f *testing.F) {
	f.Add("CgIIARIBAg==")
	f.Add("not base64")
	f.Fuzz(func(t *testing.T, text string) {
		signed := DecodeHistoryHeader(http.Header{historyHeader: {text}})
		if signed == nil {
			return
		}
		client := NewClient(ClientConfig{Controls: []string{"127.0.0.1:1"}})
		client.keepHistoryMark(signed)
		if again := decodeSignedMark(*client.historyMark.Load()); !proto.Equal(again, signed) {
			t.Fatalf("the mark is %v after its encoding, expected %v", again, signed)
		}
	})
}
