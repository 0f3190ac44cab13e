package sshconfig

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// maxControlPathSize is the shortest limit of a socket's path, that of macOS, without the suffix of ssh's temporary name.
	maxControlPathSize = 103 - 17
	systemConfigPath   = "/etc/ssh/ssh_config"
)

// Scope is what two commands must have in common to share a session. OpenSSH shares a connection (ControlMaster)
// among all commands with one ControlPath, so the name of every control socket includes the scope.
// It needs no name of the cluster, because only one cluster accepts a token.
type Scope struct {
	Token, Tenant, VM string
	Failover          bool
	ClientTimeout     time.Duration
}

func formatDigest(size int, parts ...string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return fmt.Sprintf("%x", digest[:size])
}

func (scope Scope) formatSocketPrefix() string {
	return "ovgate-" + formatDigest(8, scope.Token, scope.Tenant, scope.VM, strconv.FormatBool(scope.Failover), scope.ClientTimeout.String())
}

// HasSocket reports whether only commands of the scope use the control socket at path.
func (scope Scope) HasSocket(path string) bool {
	return strings.HasPrefix(filepath.Base(path), scope.formatSocketPrefix())
}

// copyIDSocketPattern matches the control socket of "ssh-copy-id -s", whose directory mktemp has created for that run.
var copyIDSocketPattern = regexp.MustCompile(`/\.ssh/ssh-copy-id\.[0-9A-Za-z]{10}/master-conn$`)

// IsCopyIDSocket reports whether only one run of ssh-copy-id, and so one destination, uses the control socket at path.
func IsCopyIDSocket(path string) bool { return copyIDSocketPattern.MatchString(path) }

// ReplaceControlPath returns the arguments of ssh, with the scope's control socket if the user's settings name a socket.
// leading ends with the destination, and trailing has the user's options and then the remote command.
// A directory that is too long for the socket turns sharing off, or is an error if the command needs a master connection.
func (scope Scope) ReplaceControlPath(home string, leading, trailing []string) ([]string, error) {
	optionCount, values := parseOptions(trailing)
	addOptions := func(options ...string) []string {
		return slices.Concat(leading, trailing[:optionCount], options, trailing[optionCount:])
	}
	var userOptions []string
	// As the last -o, this path yields to one on the command line, and precedes that of the managed blocks.
	if path := findOverriddenControlPath(home, values['F'], scope.VM+HostSuffix); path != "" {
		userOptions = []string{"-o", `ControlPath="` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(path) + `"`}
	}
	settings := querySettings(addOptions(userOptions...)...)
	path := settings["controlpath"]
	if path == "" || path == "none" {
		return addOptions(), nil
	}
	nameParts := []string{path}
	// -S selects one master, which a later command such as "-O exit" names without its user and port.
	if values['S'] == "" {
		nameParts = append(nameParts, settings["user"], settings["port"])
	}
	directory, name := filepath.Dir(path), scope.formatSocketPrefix()+formatDigest(4, nameParts...)
	if path = filepath.Join(directory, name); len(path) > maxControlPathSize {
		if mode := settings["controlmaster"]; mode == "true" || mode == "ask" || values['O'] != "" {
			return nil, fmt.Errorf("the directory %s of the ControlPath has %d bytes, expected at most %d for a master connection",
				directory, len(directory), maxControlPathSize-len("/"+name))
		}
		path = "none"
	}
	// The last -S takes precedence over every other ControlPath.
	return addOptions("-S", strings.ReplaceAll(path, "%", "%%")), nil
}

// findOverriddenControlPath returns the user's ControlPath for name if the managed blocks apply to that name.
// configPath is the value of the option -F, or empty.
func findOverriddenControlPath(home, configPath, name string) string {
	config := &userConfig{home: home, isOpen: map[string]bool{}}
	config.readFile(cmp.Or(configPath, filepath.Join(home, ".ssh", "config")), condition{})
	if configPath == "" {
		config.readFile(systemConfigPath, condition{})
	}
	if !slices.ContainsFunc(config.managedProxies, func(managed managedProxy) bool { return managed.appliesTo(name) }) {
		return ""
	}
	for _, setting := range config.settings {
		if setting.keyword == "controlpath" && setting.mayApplyTo(name) {
			return setting.value
		}
	}
	return ""
}

// RemoveLegacySockets follows a change of the token in the file at configPath. The blocks that release 0.2.0 has written
// for that file with --share-connections keep their ControlPath, and a master connection of that release has the previous token.
// Open sessions continue.
func RemoveLegacySockets(home, configPath string) error {
	absolutePath, err := filepath.Abs(configPath)
	if err != nil {
		return err
	}
	directory := filepath.Join(home, ".ssh")
	entries, _ := os.ReadDir(directory) // ssh cannot use a socket in a directory that its user cannot access.
	for _, entry := range entries {
		if entry.Type() == fs.ModeSocket && strings.HasPrefix(entry.Name(), formatDigest(3, absolutePath)) {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// Reservation keeps ssh from starting a master connection at a ControlPath. It is the path of a file in a directory
// that has the socket's name. ssh removes any other file there as a stale socket, but continues without sharing if it
// finds a directory. Each session has its own file, so the directory lasts until the last one ends.
type Reservation string

// ReserveControlPath fails if another master connection has a socket at path.
func ReserveControlPath(path string) (Reservation, error) {
	const maxAttemptCount = 100
	var err error
	for range maxAttemptCount {
		if err = os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			break
		}
		var file *os.File
		if file, err = os.CreateTemp(path, "ovgate-"); err == nil {
			return Reservation(file.Name()), file.Close()
		}
		// ErrNotExist means that another session's Release has just removed the directory.
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return "", fmt.Errorf("keep ssh from sharing its connection at ControlPath %s: %w", path, err)
}

// Release does nothing for the zero value, or for a second time.
func (reservation Reservation) Release() {
	if reservation != "" && os.Remove(string(reservation)) == nil {
		_ = os.Remove(filepath.Dir(string(reservation))) // It fails while another session has a file there.
	}
}
