package sshconfig

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
)

// maxControlPathSize is the shortest limit of a socket's path, that of macOS, without the suffix of ssh's temporary name.
const maxControlPathSize = 103 - 17

// Scope is that within which a name identifies a VM. OpenSSH shares a connection (ControlMaster) among
// all commands for one host name, so the name of every control socket includes the scope.
// It needs no name of the cluster, because only one cluster accepts a token.
type Scope struct {
	// ConfigPath is the absolute path of ovgate's configuration file.
	ConfigPath    string
	Token, Tenant string
}

func formatDigest(size int, parts ...string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return fmt.Sprintf("%x", digest[:size])
}

func formatSocketPrefix(configPath string) string { return formatDigest(3, configPath) }

// formatControlPath returns the ControlPath of the managed block, for a user whose ~ is home.
func (scope Scope) formatControlPath(home string) string {
	const connectionHashSize = 40 // of %C
	prefix := "/.ssh/" + formatSocketPrefix(scope.ConfigPath) + formatDigest(3, "ovgate ssh scope", scope.Token, scope.Tenant)
	// The OpenSSH of Windows has no control sockets.
	if runtime.GOOS == "windows" || home == "" || len(home+prefix)+connectionHashSize > maxControlPathSize {
		return "none"
	}
	return "~" + prefix + "%C"
}

// RemoveControlSockets follows a change of the file at configPath. The managed blocks for that file keep
// their ControlPath, so their next command would otherwise use a connection of the previous token.
// Open sessions continue.
func RemoveControlSockets(home, configPath string) error {
	directory := filepath.Join(home, ".ssh")
	entries, _ := os.ReadDir(directory) // ssh cannot use a socket in a directory that its user cannot access.
	for _, entry := range entries {
		if entry.Type() == fs.ModeSocket && strings.HasPrefix(entry.Name(), formatSocketPrefix(configPath)) {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// ListSharingOptions returns the options that must precede the arguments of ssh for vm, if ssh would use a control socket with them.
func (scope Scope) ListSharingOptions(arguments []string, vm string) []string {
	settings := querySettings(arguments...)
	path := settings["controlpath"]
	if path == "" || path == "none" {
		return nil
	}
	path = filepath.Join(filepath.Dir(path), "ovgate-"+formatDigest(8, scope.Token, scope.Tenant, vm, path, settings["user"], settings["port"]))
	if len(path) > maxControlPathSize {
		path = "none"
	}
	return []string{"-o", `ControlPath="` + strings.NewReplacer(`%`, `%%`, `\`, `\\`, `"`, `\"`).Replace(path) + `"`}
}

// CountAttempts returns the option ConnectionAttempts if the arguments that follow vm name it, or else 0.
func CountAttempts(vm string, arguments []string) (count int) {
	if strings.Contains(strings.ToLower(strings.Join(arguments, " ")), "connectionattempts") {
		count, _ = strconv.Atoi(querySettings(append([]string{vm + HostSuffix}, arguments...)...)["connectionattempts"]) // ssh reports an invalid value.
	}
	return count
}

// querySettings returns the settings that ssh would use with arguments. If ssh refuses the arguments
// there are none, and it does so again in the real run.
func querySettings(arguments ...string) map[string]string {
	output, _ := exec.Command("ssh", append([]string{"-G"}, arguments...)...).Output()
	settings := map[string]string{}
	for line := range strings.Lines(string(output)) {
		name, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), " ")
		settings[name] = value
	}
	return settings
}
