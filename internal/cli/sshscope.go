package cli

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os/user"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/ovgate/ovgate/client"
)

// OpenSSH shares a connection (ControlMaster) among all commands for one host name, but a VM's name
// identifies it only within a scope: the cluster, the token and the selected tenant. So the name of
// every control socket includes the scope.

// maxControlPathSize is the shortest limit of a socket's path, that of macOS, without the suffix of ssh's temporary name.
const maxControlPathSize = 103 - 17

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
	if len(path) > maxControlPathSize {
		path = "none"
	}
	return []string{"-o", `ControlPath="` + strings.NewReplacer(`%`, `%%`, `\`, `\\`, `"`, `\"`).Replace(path) + `"`}
}

// formatScopedMatch returns the lines that scope the control sockets of the hosts that meet criteria.
// Only those that meet sharingCriteria too get one.
// Further settings for those hosts may follow. The block outlasts a login and applies to any
// OVGATE_TOKEN, so ssh shares no connection in another scope.
func (app *application) formatScopedMatch(criteria, sharingCriteria string) ([]string, error) {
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
		lines = []string{match + ` exec "` + check + `"` + sharingCriteria, "    ControlPath ~/.ssh/" + scope + "%C"}
	}
	return append(lines, match, "    ControlPath none"), err
}

// checkScope is the command that the managed block runs. It also fails if the socket's path would be too long.
func (app *application) checkScope(expected string) error {
	// ssh takes ~ from the user database, and %C is a SHA-1 digest in hexadecimal.
	if account, err := user.Current(); err == nil && len(account.HomeDir+"/.ssh/"+expected)+40 > maxControlPathSize {
		return exitStatus(1)
	}
	if config, err := app.loadConfig(); err != nil || app.getScope(config) != expected {
		return exitStatus(1)
	}
	return nil
}
