package relay

import (
	"bytes"
	"io"
)

// sentPrefixReader omits the start of its input, which the session has sent as early data.
type sentPrefixReader struct {
	io.Reader
	// prefix holds the sent bytes that have not been read yet.
	prefix []byte
}

func (reader *sentPrefixReader) Read(buffer []byte) (int, error) {
	count, err := reader.Reader.Read(buffer)
	sentCount := min(count, len(reader.prefix))
	isTruncated := err != nil && sentCount < len(reader.prefix)
	if isTruncated || !bytes.HasPrefix(reader.prefix, buffer[:sentCount]) {
		return 0, &InputError{"stdin no longer has the first bytes that the guest received", "let no other process read or change it"}
	}
	reader.prefix = reader.prefix[sentCount:]
	if sentCount == 0 {
		return count, err
	}
	return copy(buffer, buffer[sentCount:count]), err
}
