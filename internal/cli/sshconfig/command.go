// Package sshconfig edits a user's OpenSSH configuration, and formats the options that make ssh reach VMs.
//
// Many programs besides OpenSSH read that file, and each understands another subset of Match. So the managed
// blocks have only Host lines and fixed values, and the user's aliases are found when the blocks are written.
package sshconfig

import (
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"unicode"
)

// HostSuffix turns a VM's name into its SSH host name.
const HostSuffix = ".ovgate"

// The tokens that a ProxyCommand can have for its host.
const (
	// OriginalHostToken is the host name as typed. libssh and paramiko lack it.
	OriginalHostToken = "%n"
	hostNameToken     = "%h"
)

var plainWord = regexp.MustCompile(`^[A-Za-z0-9/._-]+$`)

// ConnectCommand is `ovgate connect` with its flags, protected from the shell and from OpenSSH's tokens.
type ConnectCommand string

// NewConnectCommand takes the program's path and its arguments, without the target.
func NewConnectCommand(words ...string) (ConnectCommand, error) {
	var quoted []string
	for _, word := range words {
		if strings.ContainsFunc(word, unicode.IsControl) {
			return "", fmt.Errorf("%q has a control character, which a ProxyCommand cannot hold", word)
		}
		quoted = append(quoted, strings.ReplaceAll(quoteWord(word), "%", "%%"))
	}
	return ConnectCommand(strings.Join(quoted, " ")), nil
}

// FormatProxyCommand returns the value of a ProxyCommand that reaches the VM which hostToken names.
func (command ConnectCommand) FormatProxyCommand(hostToken string) string {
	return string(command) + " --ssh-host -- " + quoteWord(hostToken) + " %p"
}

// quoteWord protects word from the shell, or on Windows from the splitting of a command line.
func quoteWord(word string) string {
	switch {
	case plainWord.MatchString(word):
		return word
	case runtime.GOOS == "windows":
		return `"` + word + `"`
	}
	// A backslash goes outside the quotes, because ssh's own parser treats one inside as an escape.
	return "'" + strings.NewReplacer(`'`, `'\''`, `\`, `'\\'`).Replace(word) + "'"
}
