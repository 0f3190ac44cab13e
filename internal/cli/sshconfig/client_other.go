//go:build !linux && !darwin

package sshconfig

import "errors"

// readProcess finds no client. The OpenSSH of Windows has no master connections.
func readProcess(int) (process, error) { return process{}, errors.ErrUnsupported }

// WriteStderr drops the message.
func (Client) WriteStderr([]byte) {}
