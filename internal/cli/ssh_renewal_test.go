package cli

import (
	"cmp"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/cli/sso"
)

// The ID token's file is missing, so a renewal fails. It postpones RenewAt, which would keep the ProxyCommand from renewing.
func TestSSHRenewsOnlyAnExpiredLogin(t *testing.T) {
	t.Setenv(tokenVariable, "secret")
	broker := httptest.NewTLSServer(http.NotFoundHandler())
	defer broker.Close()
	config := fmt.Appendf(nil, "brokers: [%q]\ntoken: secret\nca: %q\n", broker.URL, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: broker.Certificate().Raw}))
	for name, isExpired := range map[string]bool{"due": false, "expired": true} {
		t.Run(name, func(t *testing.T) {
			app, directory := &application{}, t.TempDir()
			app.newRootCommand()
			app.configPath = filepath.Join(directory, "config.yaml")
			file, login := sso.GetFile(app.configPath), &sso.Login{IDTokenFile: filepath.Join(directory, "missing")}
			login.SetToken("secret", time.Hour)
			login.RenewAt = login.RenewedAt
			if isExpired {
				login.ExpiresAt = login.RenewedAt
			}
			if err := cmp.Or(os.WriteFile(app.configPath, config, 0o600), file.Replace(t.Context(), login)); err != nil {
				t.Fatal(err)
			}
			_, err := app.buildSSHArguments("web", []string{"-F", os.DevNull})
			saved, loadErr := file.Load("secret")
			if loadErr != nil {
				t.Fatal(loadErr)
			}
			if hasTriedRenewal := saved.RenewAt.After(login.RenewAt); hasTriedRenewal != isExpired || (err != nil) != isExpired {
				t.Errorf("hasTriedRenewal is %t with error %v, expected %t and an error only for an expired login", hasTriedRenewal, err, isExpired)
			}
		})
	}
}
