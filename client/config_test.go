package client

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func TestConfigRoundTrip(t *testing.T) {
	authority, err := pki.NewAuthority()
	check(t, err)
	directory := filepath.Join(t.TempDir(), "new")
	path := filepath.Join(directory, "config.yaml")
	for _, caFile := range []string{"", pki.CAFile} {
		expected := Config{Version: 1, Brokers: []string{"a:1", "https://b"}, CA: string(authority.CertificatePEM()), CAFile: caFile, Token: "true"}
		check(t, expected.Save(path))
		check(t, authority.Save(directory))
		if loaded, err := LoadConfig(path); err != nil || !reflect.DeepEqual(loaded, expected) {
			t.Fatalf("loaded %+v with error %v, expected %+v", loaded, err, expected)
		}
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("got %v and error %v, expected mode 0600", info, err)
	}
}

func TestConfigErrorsNameTheField(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	for content, expected := range map[string]string{
		"version: 2":                        ":1: version",
		"token: x":                          "brokers",
		"brokers:\n- a:1\n- http://b:1":     ":3: brokers[1]",
		"brokers: [a:1]\nca: text":          ":2: ca",
		"brokers: [a:1]\nca_file: none.pem": ":2: ca_file",
		"brokers: [a:1]\ntokn: x":           ":2: tokn",
	} {
		check(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := LoadConfig(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected %q in it", content, err, expected)
		}
	}
}

func FuzzParseBrokerAddress(f *testing.F) {
	for _, text := range []string{"a:1", "https://a", "https://[::1]:7443/", "https://a/b", "a:0", "https://user@a:1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if address, err := parseBrokerAddress(text); err == nil {
			if again, err := parseBrokerAddress(address); err != nil || again != address {
				t.Fatalf("%q parses to %q, and that to %q with error %v", text, address, again, err)
			}
		}
	})
}
