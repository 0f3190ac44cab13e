package pki

import (
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

func newGrantSigners(t testing.TB) (host, control, gateway *Credentials) {
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	issue := func(role ovgatev1.Role) *Credentials {
		files, err := authority.Issue(role, "a")
		if err != nil {
			t.Fatal(err)
		}
		credentials, err := NewCredentials(files)
		if err != nil {
			t.Fatal(err)
		}
		return credentials
	}
	return issue(ovgatev1.Role_ROLE_HOST), issue(ovgatev1.Role_ROLE_CONTROL), issue(ovgatev1.Role_ROLE_GATEWAY)
}

func TestWhoMaySignAGrant(t *testing.T) {
	host, control, gateway := newGrantSigners(t)
	foreignHost, _, _ := newGrantSigners(t)
	for name, test := range map[string]struct {
		signer  *Credentials
		from    string
		isValid bool
	}{
		"own grant":                {host, "a", true},
		"placement":                {control, "", true},
		"another host's grant":     {host, "b", false},
		"placement by a host":      {host, "", false},
		"placement by a gateway":   {gateway, "", false},
		"grant by a gateway":       {gateway, "a", false},
		"grant in another cluster": {foreignHost, "a", false},
	} {
		grant, err := test.signer.SignGrant(model.Grant{VM: model.NewVMID(), Epoch: 2, From: test.from, To: "c"})
		if err != nil {
			t.Fatal(err)
		}
		if err := gateway.VerifyGrant(grant); (err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected validity %t", name, err, test.isValid)
		}
	}
}

func FuzzGrantPayload(f *testing.F) {
	host, _, gateway := newGrantSigners(f)
	original, err := host.SignGrant(model.Grant{VM: model.VMID{1}, Generation: 3, Epoch: 2, From: "a", To: "b"})
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(original.Proof.Payload))
	f.Add([]byte(original.Proof.Payload + "\x18\x09"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		signed := wire.EncodeGrants(original)[0]
		signed.Payload = payload
		grant, err := wire.DecodeGrant(signed)
		if err == nil && (gateway.VerifyGrant(grant) == nil) != (grant == original) {
			t.Fatalf("the validity of %+v is wrong; only %+v was signed", grant, original)
		}
	})
}

func BenchmarkGrant(b *testing.B) {
	host, _, gateway := newGrantSigners(b)
	grant := model.Grant{VM: model.NewVMID(), Epoch: 2, From: "a", To: "b"}
	signed, err := host.SignGrant(grant)
	if err != nil {
		b.Fatal(err)
	}
	paused := model.Location{VM: grant.VM, Epoch: 2, State: model.StatePaused, Host: model.Host{Name: "b"}, Source: "a"}
	ownership, resume := model.Ownership{Location: paused, Chain: model.Chain{signed}}, model.Claim{Sender: "b", Location: grant.GetLocation()}
	for name, run := range map[string]func() error{
		"sign": func() error {
			_, err := host.SignGrant(grant)
			return err
		},
		"verify": func() error { return gateway.VerifyGrant(signed) },
		"resume": func() error {
			_, err := ownership.ApplyClaim(resume, func(string) model.HostRegistration { return model.HostRegistration{} })
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
