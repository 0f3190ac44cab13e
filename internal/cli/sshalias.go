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
	quotableHosts = `"*,!*'*,!*\*,!*!*"`
	// unconfiguredHost gets only the settings that apply to every host.
	unconfiguredHost = "ovgate.invalid"
)

// listAliasCriteria returns the arguments of the Match lines that select the aliases of the file at sshConfigPath.
func listAliasCriteria(sshConfigPath string) ([]string, error) {
	// This HostName precedes the block, in the file or on the command line.
	const knownAlias = "host *" + sshHostSuffix + " !originalhost *" + sshHostSuffix
	executable, err := findOwnPath()
	if err != nil {
		return nil, err
	}
	if sshConfigPath, err = filepath.Abs(sshConfigPath); err != nil {
		return nil, err
	}
	// The argument of exec cannot hold a double quote. That excludes every command on Windows.
	check, err := formatShellCommand([]string{executable, "config-ssh", "--alias-file", base64.RawStdEncoding.EncodeToString([]byte(sshConfigPath))})
	if strings.Contains(check, `"`) {
		return []string{"final " + knownAlias}, err
	}
	return []string{knownAlias, fmt.Sprintf(`originalhost %[1]s host %[1]s exec "%s --check-alias='%s' --alias-host-name='%s'"`, quotableHosts, check, originalHostToken, hostNameToken)}, err
}

// checkAlias fails unless host is an alias without a proxy of its own. encodedPath names the block's file,
// and hostName is the one that ssh has at the block.
func (app *application) checkAlias(host, hostName, encodedPath string) error {
	path, err := base64.RawStdEncoding.DecodeString(encodedPath)
	if err != nil {
		return newUsageError("--alias-file is %q, expected base64", encodedPath)
	}
	if os.Getenv(lookupVariable) != "" {
		// This tells the caller that its ssh has read the block's file.
		fmt.Fprintln(app.Err, encodedPath)
		return exitStatus(1)
	}
	if !strings.EqualFold(host, hostName) {
		return exitStatus(1) // The command line has set HostName, which the second ssh would not see.
	}
	environment := []string{lookupVariable + "=1"}
	var options []string
	// A pipe cannot be read again.
	if file := findSSHConfigFile(readCallerArguments()); isRegularFile(file) {
		options = []string{"-F", file}
	}
	settings, messages := querySSHSettings(environment, append(options, "--", host)...)
	if !strings.Contains(messages, encodedPath+"\n") {
		options = []string{"-F", string(path)}
		settings, _ = querySSHSettings(environment, append(options, "--", host)...)
	}
	if !isAlias(strings.ToLower(host), strings.ToLower(settings["hostname"])) {
		return exitStatus(1)
	}
	if strings.HasSuffix(host, sshHostSuffix) {
		return nil // Its proxy is that of the block.
	}
	// An alias's own ProxyCommand may select another tenant or cluster.
	defaults, _ := querySSHSettings(environment, append(options, unconfiguredHost)...)
	if command := settings["proxycommand"]; command != "" && command != defaults["proxycommand"] {
		return exitStatus(1)
	}
	return nil
}

// findSSHConfigFile returns the last -F among the arguments of ssh, for which Match exec has no token.
func findSSHConfigFile(arguments []string) (file string) {
	const optionsWithValue = "BDEFIJLOPQRSWbceilmopw"
	hasDestination := false
	for index := 0; index < len(arguments) && arguments[index] != "--"; index++ {
		word := arguments[index]
		if !strings.HasPrefix(word, "-") {
			if hasDestination {
				break // The remote command starts here.
			}
			hasDestination = true
		} else if offset := strings.IndexAny(word, optionsWithValue); offset > 0 {
			value := word[offset+1:]
			if value == "" && index+1 < len(arguments) {
				index++
				value = arguments[index]
			}
			if word[offset] == 'F' {
				file = value
			}
		}
	}
	return file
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
	ssh := exec.Command("ssh", append([]string{"-G"}, arguments...)...)
	ssh.Env, ssh.Stderr = append(os.Environ(), environment...), &stderr
	output, _ := ssh.Output()
	settings = map[string]string{}
	for line := range strings.Lines(string(output)) {
		name, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), " ")
		settings[name] = value
	}
	return settings, stderr.String()
}
