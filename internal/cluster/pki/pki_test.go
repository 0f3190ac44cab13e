package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	control = ovgatev1.Role_ROLE_CONTROL
	gateway = ovgatev1.Role_ROLE_GATEWAY
	host    = ovgatev1.Role_ROLE_HOST
)

func newIssuer(t testing.TB) (*Authority, func(ovgatev1.Role, string) *Credentials) {
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return authority, func(role ovgatev1.Role, name string) *Credentials {
		files, issueErr := authority.Issue(role, name)
		credentials, err := NewCredentials(files)
		if err = errors.Join(issueErr, err); err != nil {
			t.Fatal(err)
		}
		return credentials
	}
}

func TestSignedDocuments(t *testing.T) {
	_, issue := newIssuer(t)
	_, issueForeign := newIssuer(t)
	verifier := issue(host, "verifier")
	for name, test := range map[string]struct {
		signer   *Credentials
		role     ovgatev1.Role
		expected bool
	}{
		"host registers itself":       {issue(host, "a"), host, true},
		"control registers a gateway": {issue(control, "c"), gateway, true},
		"host registers another":      {issue(host, "b"), host, false},
		"host registers a gateway":    {issue(host, "a"), gateway, false},
		"gateway registers itself":    {issue(gateway, "a"), gateway, false},
		"another cluster":             {issueForeign(host, "a"), host, false},
	} {
		signed, _ := test.signer.Sign(&ovgatev1.Registration{Role: test.role, Name: "a"})
		if _, err := verifier.VerifyRegistration(signed); (err == nil) != test.expected {
			t.Errorf("%s: error %v, expected success: %t", name, err, test.expected)
		}
		if _, err := verifier.VerifyVerdict(signed); err == nil {
			t.Errorf("%s: a registration passed as a verdict", name)
		}
		signed.Payload[len(signed.Payload)-1]++
		if _, err := verifier.VerifyRegistration(signed); err == nil {
			t.Errorf("%s: an altered registration passed", name)
		}
	}
	signed, _ := issue(host, "a").Sign(&ovgatev1.Verdict{Incarnation: 1})
	if _, err := verifier.VerifyVerdict(signed); err == nil {
		t.Error("a host's verdict passed")
	}
}

func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	serverResult := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).Handshake()
		}
		serverResult <- err
	}()
	conn, err := tls.DialWithDialer(&net.Dialer{}, "tcp", listener.Addr().String(), clientConfig)
	if err == nil {
		defer conn.Close()
	}
	return errors.Join(err, <-serverResult)
}

func TestMutualTLSChecksAuthorityAndRole(t *testing.T) {
	_, issue := newIssuer(t)
	_, issueForeign := newIssuer(t)
	for name, test := range map[string]struct {
		client, server *Credentials
		expected       bool
	}{
		"permitted":             {issue(gateway, "g"), issue(control, "c"), true},
		"client's role":         {issue(host, "h"), issue(control, "c"), false},
		"server's role":         {issue(gateway, "g"), issue(host, "h"), false},
		"another cluster's key": {issue(gateway, "g"), issueForeign(control, "c"), false},
	} {
		err := runHandshake(t, test.client.NewMutualClientTLS(control), test.server.NewMutualServerTLS(gateway))
		if (err == nil) != test.expected {
			t.Errorf("%s: error %v, expected success: %t", name, err, test.expected)
		}
	}
}

func TestReloadReplacesTheKey(t *testing.T) {
	authority, issue := newIssuer(t)
	credentials, directory := issue(control, "c"), t.TempDir()
	before, _ := credentials.Sign(&ovgatev1.Verdict{})
	for _, name := range []string{"other", "c"} {
		files, _ := authority.Issue(control, name)
		if err := errors.Join(files.Save(directory), credentials.Reload(directory)); (err == nil) != (name == "c") {
			t.Errorf("reload with the name %q: %v", name, err)
		}
	}
	after, _ := credentials.Sign(&ovgatev1.Verdict{})
	_, beforeErr := credentials.VerifyVerdict(before)
	_, afterErr := credentials.VerifyVerdict(after)
	if string(before.Signature) == string(after.Signature) || beforeErr != nil || afterErr != nil {
		t.Errorf("expected two different valid signatures, errors: %v, %v", beforeErr, afterErr)
	}
}
