//go:build !amd64

package checksum

// sumPrefix leaves all of the data to the scalar code.
func sumPrefix([]byte) (total uint64, size int) { return 0, 0 }

// copyAndSumPrefix leaves all of the data to the scalar code.
func copyAndSumPrefix(_, _ []byte) (total uint64, size int) { return 0, 0 }
