package cli

import (
	"context"
	"os"
	"testing"
)

// TestMain serves the commands of a managed block, which name the program that wrote it.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "config-ssh" {
		os.Exit(Run(context.Background(), os.Args[1:], Streams{In: os.Stdin, Out: os.Stdout, Err: os.Stderr}))
	}
	os.Exit(m.Run())
}
