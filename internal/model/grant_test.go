package model

import (
	"testing"
	"unique"
)

func TestLaterPlacementWithAnotherCertificateReplacesItsEqual(t *testing.T) {
	newPlacement := func(certificate string, issuedUnixMS int64) Grant {
		return Grant{Epoch: 2, To: "host-1", IssuedUnixMS: issuedUnixMS, Proof: Proof{Certificate: unique.Make(certificate)}}
	}
	old, renewed := newPlacement("old", 1), newPlacement("new", 2)
	if chain := (Chain{old}).Add(renewed).Add(old); len(chain) != 1 || chain[0] != renewed {
		t.Errorf("chain is %v, expected only the renewed placement", chain)
	}
	if !(Chain{old}).Covers(newPlacement("old", 2)) {
		t.Error("a placement with the same certificate needs another verification")
	}
}
