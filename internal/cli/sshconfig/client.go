package sshconfig

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// process describes a running program. command is the first word of its command line, and arguments the others.
type process struct {
	id, parentID        int
	executable, command string
	// directory is the working directory with a trailing slash, or empty if it is unknown or this process's.
	directory string
	arguments []string
}

// isSSH also accepts a link named ssh to an executable such as ssh.openssh, but not one to another client, such as dbclient.
func (program process) isSSH() bool {
	name := filepath.Base(program.executable)
	return name == "ssh" || filepath.Base(program.command) == "ssh" && strings.Contains(name, "ssh")
}

// Client is the OpenSSH client whose ProxyCommand this process is.
type Client struct{ process }

// FindClient returns the nearest ancestor that runs ssh. A script may be between the two.
// A query of the settings is no client: it runs each "Match exec", and a further query from there would never end.
func FindClient() (client Client, isFound bool) {
	client, isFound = findClientFrom(os.Getppid())
	return client, isFound && !client.isQuery()
}

func (client Client) isQuery() bool { return len(client.arguments) > 0 && client.arguments[0] == "-G" }

// findClientFrom starts its search at the process id.
func findClientFrom(id int) (client Client, isFound bool) {
	for id > 0 {
		ancestor, err := readProcess(id)
		if err != nil {
			break // The process belongs to another user, or has exited.
		}
		if ancestor.isSSH() {
			return Client{ancestor}, true
		}
		id = ancestor.parentID
	}
	return Client{}, false
}

// RestoreCase returns host, which ssh has converted to lower case, as the client's destination spells it, or that
// destination's HostName in the file at path.
func (client Client) RestoreCase(home, path, host string) string {
	optionCount, _ := parseOptions(client.arguments)
	for _, word := range client.arguments[optionCount:] {
		if word == "--" {
			continue
		}
		name := strings.TrimPrefix(word, "ssh://")
		name, _, _ = strings.Cut(name[strings.LastIndex(name, "@")+1:], ":")
		if spelling := readUserConfig(home, path, nil).findHostName(name); strings.ToLower(spelling) == host && strings.HasSuffix(host, HostSuffix) {
			return spelling[:len(spelling)-len(HostSuffix)] + HostSuffix
		}
		break
	}
	return host
}

// ClientSettings say what a client does after its authentication.
type ClientSettings struct {
	// MasterPath is the control socket of the master connection that it starts, or empty.
	MasterPath string
	// IsMasterOptional means "ControlMaster auto" or "autoask", with which no command depends on the socket.
	IsMasterOptional bool
	// RunsInBackground means the flag -f.
	RunsInBackground bool
	hasProxy         bool
}

// QuerySettings returns the settings of the client, and then those of each further ssh whose connection may run
// through it, as with ProxyJump, and that has yet to start a master connection.
func (client Client) QuerySettings() ([]ClientSettings, error) {
	settings, err := client.queryOwnSettings()
	chain := []ClientSettings{settings}
	for err == nil {
		outer, isFound := findClientFrom(client.parentID)
		// A master in the background has erased its arguments.
		if !isFound || len(outer.arguments) == 0 || outer.arguments[0] == "" || outer.isQuery() {
			break
		}
		client = outer
		// An ssh that runs its LocalCommand has its socket already.
		if settings, err = outer.queryOwnSettings(); settings.hasProxy && !isSocket(settings.MasterPath) {
			chain = append(chain, settings)
		}
	}
	return chain, err
}

func isSocket(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == os.ModeSocket
}

// isRereadable reports whether a query finds what the client has read at path, the value of its option -F.
// The stdin of a ProxyCommand is a pipe, so every name of the client's stdin fails. The query reports a missing file.
func isRereadable(path string) bool {
	info, err := os.Stat(path)
	return err != nil || info.Mode().IsRegular() || path == os.DevNull || path == "none"
}

// queryOwnSettings evaluates the client's command line and configuration.
func (client Client) queryOwnSettings() (ClientSettings, error) {
	arguments, values := client.arguments, parseCommandLine(client.arguments)
	// A ProxyCommand may have changed the directory.
	directory, path := "", values['F']
	if path != "" && path != "none" && !filepath.IsAbs(path) {
		directory, path = client.directory, client.directory+path
	}
	if !isRereadable(path) {
		if values['S'] != "none" {
			return ClientSettings{}, fmt.Errorf("the ControlPath in -F %s cannot be checked, expected a regular file or the option -S none", values['F'])
		}
		// -S outranks the file, in which a query could block.
		arguments = slices.Clone(arguments)
		for index, word := range arguments {
			if prefix, hasPath := strings.CutSuffix(word, values['F']); hasPath {
				arguments[index] = prefix + os.DevNull
			}
		}
	}
	settings, err := queryProgramSettings(client.executable, directory, arguments)
	if err != nil {
		return ClientSettings{}, fmt.Errorf("read the ControlPath with %s -G: %w", client.executable, err)
	}
	mode, path := settings["controlmaster"], settings["controlpath"]
	if mode == "false" || path == "none" {
		path = ""
	}
	return ClientSettings{
		MasterPath: path, IsMasterOptional: mode == "auto" || mode == "autoask", RunsInBackground: settings["forkafterauthentication"] == "yes",
		hasProxy: settings["proxyjump"] != "" || settings["proxycommand"] != "",
	}, nil
}

// FormatDisconnect returns the bytes with which a server refuses a client before the key exchange
// (RFC 4253, sections 4.2, 6 and 11.1). OpenSSH prints the first 400 bytes of description.
func FormatDisconnect(description string) []byte {
	const (
		messageDisconnect, reasonServiceNotAvailable = 1, 7
		headerSize, blockSize, minPaddingSize        = 5, 8, 4
	)
	payload := binary.BigEndian.AppendUint32([]byte{messageDisconnect}, reasonServiceNotAvailable)
	payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(description))), description...)
	payload = binary.BigEndian.AppendUint32(payload, 0) // The language tag is empty.
	paddingSize := minPaddingSize + blockSize - (headerSize+len(payload)+minPaddingSize)%blockSize
	header := binary.BigEndian.AppendUint32([]byte("SSH-2.0-ovgate\r\n"), uint32(1+len(payload)+paddingSize))
	return slices.Concat(header, []byte{byte(paddingSize)}, payload, make([]byte, paddingSize))
}
