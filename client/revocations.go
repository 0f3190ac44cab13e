package client

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// getRevocationPath depends on the CA, because two clusters may have nodes with the same name.
func (client *Client) getRevocationPath() string {
	return filepath.Join(client.options.StateDirectory, fmt.Sprintf("revocations-%.8x.json", sha256.Sum256([]byte(client.ca))))
}

func (client *Client) loadRevocations() error {
	if client.options.StateDirectory == "" {
		return nil
	}
	return client.verifier.LoadRevocations(client.getRevocationPath())
}

// applyRevocations refuses the removed nodes that a broker has named, as servers and as signers of verdicts.
func (client *Client) applyRevocations(revocations []*ovgatev1.Revocation) {
	if !client.verifier.Revoke(revocations...) {
		return
	}
	client.brokers.transport.CloseIdleConnections()
	if client.options.StateDirectory == "" {
		return
	}
	if err := client.verifier.SaveRevocations(client.getRevocationPath()); err != nil {
		client.options.Logger.Warn("later processes will not know the removed nodes", "error", err)
	}
}
