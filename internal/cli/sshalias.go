package cli

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// An alias is a host whose HostName is VM.ovgate. ssh keeps the first value of each setting, so the
// managed block must recognize an alias before ssh has read its HostName. For that it runs checkAlias,
// which asks a second ssh. "Match final" comes too late for ControlPath, and makes ssh match all of
// the user's Host lines again, against the HostName.

const (
	// lookupVariable is set for the ssh that checkAlias runs, which reads the managed block too.
	lookupVariable = "OVGATE_SSH_LOOKUP"
	// quotableHosts matches the names that no shell interprets between single quotes.
	// Ruby's Net::SSH ignores every criterion except "host". It negates a whole list that starts
	// with "!", and so matches no name with this one.
	quotableHosts = `"!*'*,!*\*,!*!*,*"`
	// libSSHCriteria selects the VMs' names for libssh, which lacks "originalhost". It selects none for
	// OpenSSH, which compares without case, or for paramiko, which reads brackets as a character class.
	libSSHCriteria = "host " + quotableHosts + ` host "*.ovgate,!*.OVGATE,!*.ovgat[e]"`
)

// listCriteria returns the arguments of the Match lines that select the aliases and the VMs' own names,
// for the file at sshConfigPath. ownHostName further selects the names that have no other HostName.
func listCriteria(sshConfigPath string) (aliases, names, ownHostName string, err error) {
	executable, err := findOwnPath()
	if err != nil {
		return "", "", "", err
	}
	if sshConfigPath, err = filepath.Abs(sshConfigPath); err != nil {
		return "", "", "", err
	}
	// The argument of exec cannot hold a double quote. That excludes every command on Windows.
	check, err := formatShellCommand([]string{executable, "config-ssh", "--alias-file", base64.RawStdEncoding.EncodeToString([]byte(sshConfigPath))})
	if strings.Contains(check, `"`) {
		return "final host *" + sshHostSuffix + " !originalhost *" + sshHostSuffix, "originalhost *" + sshHostSuffix, "", err
	}
	check += fmt.Sprintf(" --check-alias='%s' --alias-host-name='%s'", originalHostToken, hostNameToken)
	const quotable = "originalhost " + quotableHosts + " host " + quotableHosts
	return quotable + ` exec "` + check + `"`, "originalhost *" + sshHostSuffix + " " + quotable + ` !exec "` + check + ` --alias-has-proxy"`, ` exec "` + check + ` --alias-is-own-name"`, err
}

// checkAlias fails unless host is an alias, with a proxy of its own exactly if expectsProxy is set. Such a
// proxy may select another tenant or cluster, so the block leaves that alias alone. A VM's own name
// counts as such an alias if the command line has a proxy, which overrides the block's. encodedPath
// names the block's file, and hostName is the one that ssh has at the block. With expectsOwnName, it fails
// unless host is its own HostName.
func (app *application) checkAlias(host, hostName, encodedPath string, expectsProxy, expectsOwnName bool) error {
	path, err := base64.RawStdEncoding.DecodeString(encodedPath)
	if err != nil {
		return newUsageError("--alias-file is %q, expected base64", encodedPath)
	}
	if os.Getenv(lookupVariable) != "" {
		// This tells the caller that its ssh has read the block's file. No line of the block applies.
		fmt.Fprintln(app.Err, encodedPath)
		if expectsProxy {
			return nil
		}
		return exitStatus(1)
	}
	environment, options := []string{lookupVariable + "=1"}, selectSSHOptions(readCallerArguments())
	if !strings.EqualFold(host, hostName) {
		options = append([]string{"-o", "HostName=" + strings.ReplaceAll(hostName, "%", "%%")}, options...)
	}
	settings, messages := querySSHSettings(environment, append(options, "--", host)...)
	if !strings.Contains(messages, encodedPath+"\n") {
		settings, _ = querySSHSettings(environment, append(options, "-F", string(path), "--", host)...)
	}
	isExpected := hasProxy(settings) == expectsProxy
	if expectsOwnName {
		isExpected = strings.EqualFold(host, settings["hostname"])
	} else if isExpected && !isAlias(strings.ToLower(host), strings.ToLower(settings["hostname"])) {
		isExpected = expectsProxy && hasProxyOption(options, host)
	}
	if !isExpected {
		return exitStatus(1)
	}
	return nil
}

func hasProxy(settings map[string]string) bool {
	return settings["proxycommand"] != "" || settings["proxyjump"] != ""
}

// hasProxyOption reports whether options select a proxy without any configuration file.
func hasProxyOption(options []string, host string) bool {
	settings, _ := querySSHSettings(nil, append(options, "-F", os.DevNull, "--", host)...)
	return hasProxy(settings)
}

// selectSSHOptions returns the options among the arguments of ssh that can select a HostName or a proxy.
// Match exec has no tokens for them.
func selectSSHOptions(arguments []string) (options []string) {
	const optionsWithValue, selectedOptions = "BDEFIJLOPQRSWbceilmopw", "JPlop"
	hasDestination, hasEnded := false, false
	for index := 0; index < len(arguments); index++ {
		word := arguments[index]
		switch offset := strings.IndexAny(word, optionsWithValue); {
		case word == "--":
			hasEnded = true
		case hasEnded || !strings.HasPrefix(word, "-"):
			if hasDestination {
				return options // The remote command starts here.
			}
			hasDestination = true
			if separator := strings.LastIndex(word, "@"); separator > 0 {
				options = append(options, "-l", strings.TrimPrefix(word[:separator], "ssh://"))
			}
		case offset > 0:
			name, value := word[offset:offset+1], word[offset+1:]
			if value == "" && index+1 < len(arguments) {
				index++
				value = arguments[index]
			}
			// A pipe cannot be read again.
			if strings.Contains(selectedOptions, name) || name == "F" && isRegularFile(value) {
				options = append(options, "-"+name, value)
			}
		}
	}
	return options
}

func isRegularFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// isAlias takes its arguments in lower case. VM.ovgate with any other HostName, such as an address, still names that VM.
func isAlias(host, hostName string) bool {
	return strings.HasSuffix(hostName, sshHostSuffix) && hostName != host
}

// querySSHSettings returns the settings that ssh would use with arguments, and its stderr. If ssh
// refuses the arguments there are no settings, and it does so again in the real run.
func querySSHSettings(environment []string, arguments ...string) (settings map[string]string, messages string) {
	var stderr strings.Builder
	program, err := exec.LookPath("ssh")
	if err != nil {
		program = "/usr/bin/ssh" // The first ssh may have been started by its path.
	}
	ssh := exec.Command(program, append([]string{"-G"}, arguments...)...)
	ssh.Env, ssh.Stderr = append(os.Environ(), environment...), &stderr
	output, _ := ssh.Output()
	settings = map[string]string{}
	for line := range strings.Lines(string(output)) {
		name, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), " ")
		settings[name] = value
	}
	return settings, stderr.String()
}
