package tap

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/ovgate/ovgate/internal/host/placement"
)

// WrapInvalid adds placement.ErrInvalid to the error with which an argument has failed, unless the agent
// was short of descriptors or memory. Such a call is no refusal, and can be repeated.
func WrapInvalid(err error) error {
	for _, shortage := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS} {
		if errors.Is(err, shortage) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", err, placement.ErrInvalid)
}
