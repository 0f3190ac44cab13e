package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/ovgate/ovgate/bench/load"
)

// SSHServer is an sshd in the first guest. It accepts only a key that was made for it.
type SSHServer struct {
	deployment *Deployment
	keyFile    string
}

// StartSSHServer returns when sshd listens.
func (d *Deployment) StartSSHServer(ctx context.Context) (*SSHServer, error) {
	server := &SSHServer{d, d.getPath("ssh-key")}
	sshd, lookErr := exec.LookPath("sshd")
	// sshd needs its privilege separation directory, which otherwise its service creates.
	if err := errors.Join(lookErr, os.MkdirAll("/run/sshd", 0o755), runCommand("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", server.keyFile)); err != nil {
		return nil, err
	}
	publicKey, err := os.ReadFile(server.keyFile + ".pub")
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(server.keyFile+".known", append([]byte("* "), publicKey...), 0o600); err != nil {
		return nil, err
	}
	process, err := d.StartInGuest(0, "sshd", sshd, "-D", "-e", "-f", os.DevNull, "-h", server.keyFile, "-p", fmt.Sprint(load.SSHPort),
		"-o", fmt.Sprintf("AuthorizedKeysFile=%q", server.keyFile+".pub"), "-o", "AuthenticationMethods=publickey", "-o", "StrictModes=no",
		"-o", "PidFile=none", "-o", "Subsystem=sftp internal-sftp")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return server, retryUntilSuccess(ctx, "wait until sshd listens", func() error {
		if log, _ := os.ReadFile(process.logPath); !bytes.Contains(log, []byte("Server listening")) {
			return process.explainError(errors.New("it does not"))
		}
		return nil
	})
}

// Upload copies a file with scp, through the system's connect command. With isDirect it uses
// plain routing instead, which only a deployment of HAProxy has.
func (server *SSHServer) Upload(source, destination string, isDirect bool) error {
	d := server.deployment
	arguments := []string{
		"scp", "-B", "-F", os.DevNull, "-i", server.keyFile, "-P", fmt.Sprint(load.SSHPort), "-o", "IdentitiesOnly=yes",
		"-o", fmt.Sprintf("UserKnownHostsFile=%q", server.keyFile+".known"),
	}
	if !isDirect {
		arguments = append(arguments, "-o", "ProxyCommand="+formatProxyCommand(d.getClientCommand(ConnectCommand, load.SSHPort)))
	}
	process, err := d.Client.Start("scp", append(arguments, source, fmt.Sprintf("root@%s:%s", getGuestAddress(0), destination))...)
	if err != nil {
		return err
	}
	return process.Wait()
}

// formatProxyCommand protects the arguments from the expansions of ssh and of the shell.
func formatProxyCommand(arguments []string) string {
	escaper := strings.NewReplacer("'", `'\''`, "%", "%%")
	var words []string
	for _, argument := range arguments {
		words = append(words, "'"+escaper.Replace(argument)+"'")
	}
	return strings.Join(words, " ")
}
