package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	// SSHDaemon is the program that StartSSHServer runs.
	SSHDaemon = "/usr/sbin/sshd"
	// PostgresPort is the port of the server that StartPostgres runs.
	PostgresPort = 5432
	// PostgresUser is its superuser, and the name of its database. It needs no password.
	PostgresUser = "postgres"

	serverStartTimeout = time.Minute
)

// StartInVM runs a server inside a linux VM until the test ends. It does not wait until the server listens.
func (c *Cluster) StartInVM(vm string, command ...string) {
	c.t.Helper()
	server := c.NewSimCommand(append([]string{"vm", "exec", vm, "--", "sh", "-c", `echo started && exec "$@"`, "sh"}, command...)...)
	// `vm exec` passes SIGTERM on, and waits until the server has stopped writing its files.
	server.Cancel = func() error { return server.Process.Signal(syscall.SIGTERM) }
	server.WaitDelay = serverStartTimeout
	StartProcess(c.t, server)
}

// SSHServer is an OpenSSH server that admits root with a key.
type SSHServer struct {
	// ClientConfigFile is for `ssh -F`. It has the user, the key, the host key and a ProxyCommand.
	ClientConfigFile string
	// HostName is the server's name for ssh: the VM's name and ".ovgate".
	HostName       string
	IdentityFile   string
	KnownHostsFile string
}

// StartSSHServer runs sshd on port 22 of a linux VM, and returns when it can be connected to.
// The VM shares this machine's file system.
func (c *Cluster) StartSSHServer(vm string) SSHServer {
	c.t.Helper()
	directory := c.t.TempDir()
	server := SSHServer{
		ClientConfigFile: filepath.Join(directory, "ssh_config"),
		HostName:         vm + ".ovgate",
		IdentityFile:     filepath.Join(directory, "user_key"),
		KnownHostsFile:   filepath.Join(directory, "known_hosts"),
	}
	hostKeyFile, serverConfigFile := filepath.Join(directory, "host_key"), filepath.Join(directory, "sshd_config")
	for _, path := range []string{hostKeyFile, server.IdentityFile} {
		c.requireSuccess(c.NewCommand("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", path))
	}
	hostKey := c.requireSuccess(c.NewCommand("ssh-keygen", "-y", "-f", hostKeyFile))
	c.writeLines(server.KnownHostsFile, "* "+strings.TrimSpace(hostKey))
	c.writeLines(serverConfigFile, "HostKey "+hostKeyFile, "AuthorizedKeysFile "+server.IdentityFile+".pub",
		"StrictModes no", "PidFile none", "PasswordAuthentication no", "MaxStartups 100", "Subsystem sftp internal-sftp")
	c.writeLines(server.ClientConfigFile, "User root", "IdentityFile "+server.IdentityFile, "IdentitiesOnly yes", "BatchMode yes",
		"UserKnownHostsFile "+server.KnownHostsFile, "StrictHostKeyChecking yes", "UpdateHostKeys no", "Ciphers aes128-gcm@openssh.com",
		fmt.Sprintf("ProxyCommand %s connect --config %s --ssh-host %%n %%p", GetBinary(c.t, "ovgate"), c.ConfigFile))
	// sshd needs its privilege separation directory, which the system's service would create.
	if err := os.MkdirAll("/run/sshd", 0o755); err != nil {
		c.t.Fatal(err)
	}
	c.StartInVM(vm, SSHDaemon, "-D", "-e", "-f", serverConfigFile)
	WaitUntil(c.t, serverStartTimeout, func() error {
		_, err := Run(c.NewCommand("ssh", "-F", server.ClientConfigFile, server.HostName, "true"))
		return err
	})
	return server
}

// StartPostgres runs a new PostgreSQL database in a linux VM, and returns when it accepts connections.
func (c *Cluster) StartPostgres(vm string) {
	c.t.Helper()
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(programs) == 0 {
		c.t.Fatal("no initdb in /usr/lib/postgresql: install the package postgresql")
	}
	programDirectory := filepath.Dir(programs[0])
	// The server's user cannot enter the parent of a t.TempDir.
	directory, err := os.MkdirTemp("", "ovgate-postgres-")
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { os.RemoveAll(directory) })
	c.requireSuccess(c.NewCommand("chown", PostgresUser, directory))
	// A private IPC namespace frees the shared memory of a server that is killed with its VM.
	buildArguments := func(program string, arguments ...string) []string {
		return append([]string{"--ipc", "--wd", "/", "setpriv", "--reuid", PostgresUser, "--regid", PostgresUser, "--clear-groups",
			filepath.Join(programDirectory, program), "-D", directory}, arguments...)
	}
	c.requireSuccess(c.NewCommand("unshare", buildArguments("initdb", "--no-sync", "--no-locale", "--auth", "trust")...))
	c.writeLines(filepath.Join(directory, "pg_hba.conf"), "host all all 0.0.0.0/0 trust")
	c.StartInVM(vm, append([]string{"unshare"}, buildArguments("postgres", "-h", "0.0.0.0", "-p", fmt.Sprint(PostgresPort), "-F",
		"-c", "unix_socket_directories=", "-c", "dynamic_shared_memory_type=sysv")...)...)
	WaitUntil(c.t, serverStartTimeout, func() error {
		_, err := Run(c.NewSimCommand("vm", "exec", vm, "--", filepath.Join(programDirectory, "pg_isready"), "-h", "127.0.0.1", "-U", PostgresUser))
		return err
	})
}

// NewPostgresCommand returns a PostgreSQL client, such as psql or pgbench, for the server at
// address, which StartForward has returned.
func (c *Cluster) NewPostgresCommand(address, program string, arguments ...string) *exec.Cmd {
	host, port, _ := strings.Cut(address, ":")
	command := c.NewCommand(program, arguments...)
	command.Env = append(command.Env, "PGHOST="+host, "PGPORT="+port, "PGUSER="+PostgresUser, "PGDATABASE="+PostgresUser, "LC_ALL=C")
	return command
}

func (c *Cluster) writeLines(path string, lines ...string) {
	c.t.Helper()
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600); err != nil {
		c.t.Fatal(err)
	}
}
