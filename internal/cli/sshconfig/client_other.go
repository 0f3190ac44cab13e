//go:build !linux && !darwin

package sshconfig

import "errors"

// readProcess finds no client. The OpenSSH of Windows has no master connections.
func readProcess(int) (process, error) { return process{}, errors.ErrUnsupported }

// IsClientHidden returns false, because only Linux has PID namespaces.
func IsClientHidden() bool { return false }

// WriteStderr drops the message.
func (Client) WriteStderr([]byte) {}
