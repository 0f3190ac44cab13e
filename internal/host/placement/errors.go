package placement

import (
	"errors"
	"fmt"
	"syscall"
)

// WrapInvalid adds ErrInvalid to the error with which an argument has failed, unless the agent
// was short of descriptors or memory. Such a call is no refusal, and can be repeated.
func WrapInvalid(err error) error {
	for _, shortage := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS} {
		if errors.Is(err, shortage) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", err, ErrInvalid)
}
