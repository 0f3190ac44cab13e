package cli

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/cli/sshconfig"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

func (app *application) newConfigSSHCommand() *cobra.Command {
	var path string
	var isDryRun, isRemoval bool
	var check legacyCheck
	command := &cobra.Command{
		Use:   "config-ssh",
		Short: "Let ssh, scp, rsync and editors reach every VM as VM.ovgate",
		Long: `Add two blocks for *.ovgate to the OpenSSH configuration, or update them. Every other line stays
as it is. The blocks also list each alias whose HostName is VM.ovgate, so run the command again
after you add, change or remove one.

The hosts of the blocks share no connection (ControlMaster), since ssh cannot tell which tenant a
command selects. 'ovgate ssh' can, and shares them.`,
		Example: `  ovgate config-ssh
  scp report.pdf alice@web-1.ovgate:
  ovgate config-ssh --dry-run`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if check.scope != "" || check.encodedPath != "" {
				return check.run()
			}
			return app.runConfigSSH(path, isDryRun, isRemoval)
		},
	}
	command.Flags().StringVar(&path, "ssh-config", "", "OpenSSH configuration `FILE` (default ~/.ssh/config)")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "print the new content of the file and change nothing")
	command.Flags().BoolVar(&isRemoval, "remove", false, "remove the blocks")
	command.Flags().StringVar(&check.scope, "check-scope", "", "")
	command.Flags().StringVar(&check.host, "check-alias", "", "")
	command.Flags().StringVar(&check.encodedPath, "alias-file", "", "")
	command.Flags().BoolVar(&check.expectsProxy, "alias-has-proxy", false, "")
	command.Flags().String("alias-host-name", "", "")
	for _, name := range []string{"check-scope", "check-alias", "alias-file", "alias-has-proxy", "alias-host-name"} {
		mustSucceed(command.Flags().MarkHidden(name))
	}
	return command
}

// legacyCheck holds the flags with which the block of release 19bcf43 runs this program for every host.
// Until config-ssh replaces that block, it reaches VMs and aliases, and shares no connection.
type legacyCheck struct {
	scope, host, encodedPath string
	expectsProxy             bool
}

func (check legacyCheck) run() error {
	if path, err := base64.RawStdEncoding.DecodeString(check.encodedPath); err == nil && check.scope == "" {
		isAlias, hasOwnProxy := sshconfig.CheckAlias(getSSHHome(), string(path), check.host)
		if check.expectsProxy && hasOwnProxy || !check.expectsProxy && isAlias {
			return nil
		}
	}
	return exitStatus(1)
}

// getSSHHome returns the directory for which ssh has "~". That comes from the user database, and not from HOME.
// It is empty if that directory is unknown.
func getSSHHome() string {
	if account, err := user.Current(); err == nil {
		return account.HomeDir
	}
	return ""
}

func (app *application) runConfigSSH(path string, isDryRun, isRemoval bool) error {
	if path == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return newFailure(codeLocal, "name the file with --ssh-config", "%v", err)
		}
		path = filepath.Join(home, ".ssh", "config")
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	command, err := app.formatConnectCommand("--ssh-config", absolutePath)
	if err != nil {
		return err
	}
	current, err := sizelimit.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	updated, err := sshconfig.RemoveBlocks(string(current))
	if !isRemoval {
		updated, err = sshconfig.WriteBlocks(string(current), sshconfig.Options{Home: getSSHHome(), Path: path, Command: command})
	}
	if err != nil {
		return newFailure(codeInvalidConfig, "correct the file and run the command again", "%s: %v", path, err)
	}
	if isDryRun {
		_, err := io.WriteString(app.Out, updated)
		return err
	}
	if updated == string(current) {
		_, err := fmt.Fprintln(app.Out, path, "is up to date")
		return err
	}
	mode := fs.FileMode(0o600)
	if info, err := os.Stat(path); err == nil {
		mode = info.Mode().Perm()
	}
	if err := atomicfile.WriteBytes(path, []byte(updated), mode); err != nil {
		return err
	}
	_, err = fmt.Fprintln(app.Out, "updated", path)
	return err
}
