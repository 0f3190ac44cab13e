package cli

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/ovgate/ovgate/client"
)

// OpenSSH shares a connection (ControlMaster) among all commands for one host name, but a VM's name
// identifies it only within a scope: the cluster, the token and the selected tenant. So the name of
// every control socket includes the scope.

func formatDigest(size int, parts ...string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return fmt.Sprintf("%x", digest[:size])
}

// getScope needs no name of the cluster, because only one cluster accepts a token.
func (app *application) getScope(config client.Config) string {
	return formatDigest(4, "ovgate ssh scope", config.Token, cmp.Or(app.tenant, config.Tenant))
}

// scopeControlPath returns the options that must precede arguments, if ssh would use a control socket with them.
func scopeControlPath(arguments []string, scope, vm string) []string {
	settings, _ := querySSHSettings(nil, arguments...)
	path := settings["controlpath"]
	if path == "" || path == "none" {
		return nil
	}
	path = filepath.Join(filepath.Dir(path), "ovgate-"+formatDigest(8, scope, vm, path, settings["user"], settings["port"]))
	return []string{"-o", `ControlPath="` + strings.NewReplacer(`%`, `%%`, `\`, `\\`, `"`, `\"`).Replace(path) + `"`}
}

// formatScopedMatch returns the lines that scope the control sockets of the hosts that meet criteria.
// Further settings for those hosts may follow. The block outlasts a login and applies to any
// OVGATE_TOKEN, so ssh shares no connection in another scope.
func (app *application) formatScopedMatch(criteria string) ([]string, error) {
	match := "Match " + criteria
	if runtime.GOOS == "windows" {
		return []string{match}, nil // Its OpenSSH has no control sockets.
	}
	// The block may be written before the first login. That scope has an empty token.
	config, _ := app.loadConfig()
	scope := app.getScope(config)
	check, err := app.formatOwnCommand("config-ssh", "--check-scope", scope)
	var lines []string
	// The argument of exec cannot hold a double quote.
	if !strings.Contains(check, `"`) {
		lines = []string{match + ` exec "` + check + `"`, "    ControlPath ~/.ssh/" + scope + "%C"}
	}
	return append(lines, match, "    ControlPath none"), err
}

// checkScope is the command that the managed block runs.
func (app *application) checkScope(expected string) error {
	if config, err := app.loadConfig(); err != nil || app.getScope(config) != expected {
		return exitStatus(1)
	}
	return nil
}
