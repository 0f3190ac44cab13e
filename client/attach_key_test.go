package client

import (
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func TestAttachKeyIsGeneratedBeforeTheFirstDial(t *testing.T) {
	authority, err := pki.NewAuthority()
	check(t, err)
	var client *Client
	// The bubble ends once the goroutines of New have returned.
	synctest.Test(t, func(t *testing.T) {
		client, err = New(Config{Brokers: []string{"a:1"}, CA: string(authority.CertificatePEM())}, Options{})
		check(t, err)
		check(t, client.Close())
	})
	cryptotest.SetGlobalRandom(t, 1)
	nextKey := generateAttachKey()
	cryptotest.SetGlobalRandom(t, 1)
	if client.takeAttachKey().Equal(nextKey) {
		t.Fatal("takeAttachKey generated the key at its first call after New, which delays the first session")
	}
}
