package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const (
	blockBegin = "# BEGIN ovgate (written by 'ovgate config-ssh'; changes inside are overwritten)"
	// blockBeginPrefix identifies blockBegin, whose remark may change.
	blockBeginPrefix = "# BEGIN ovgate"
	blockEnd         = "# END ovgate"
	byteOrderMark    = "\uFEFF"
)

func (app *application) newConfigSSHCommand() *cobra.Command {
	var path, expectedScope, aliasHost, aliasHostName, aliasFile string
	var isDryRun, isRemoval, expectsProxy, expectsOwnName bool
	command := &cobra.Command{
		Use:   "config-ssh",
		Short: "Let ssh, scp, rsync and editors reach every VM as VM.ovgate",
		Long: `Add a block for *.ovgate to the OpenSSH configuration, or update it. Every other line stays as
it is. A new block goes first, because ssh uses the first value that it finds.`,
		Example: `  ovgate config-ssh
  scp report.pdf alice@web-1.ovgate:
  ovgate config-ssh --dry-run`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if expectedScope != "" {
				return app.checkScope(expectedScope)
			}
			if aliasFile != "" {
				return app.checkAlias(aliasHost, aliasHostName, aliasFile, expectsProxy, expectsOwnName)
			}
			return app.runConfigSSH(path, isDryRun, isRemoval)
		},
	}
	command.Flags().StringVar(&path, "ssh-config", "", "OpenSSH configuration `FILE` (default ~/.ssh/config)")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "print the new content of the file and change nothing")
	command.Flags().BoolVar(&isRemoval, "remove", false, "remove the block")
	command.Flags().StringVar(&expectedScope, "check-scope", "", "only check that the token and the tenant are those of the block with this `SCOPE`")
	command.Flags().StringVar(&aliasHost, "check-alias", "", "only check that `HOST` is an alias of a VM")
	command.Flags().StringVar(&aliasHostName, "alias-host-name", "", "`NAME` that ssh has for --check-alias before it reads the alias")
	command.Flags().StringVar(&aliasFile, "alias-file", "", "`PATH` of the block's file for --check-alias, in base64")
	command.Flags().BoolVar(&expectsProxy, "alias-has-proxy", false, "make --check-alias expect an alias with a proxy of its own")
	command.Flags().BoolVar(&expectsOwnName, "alias-is-own-name", false, "make --check-alias expect a host that is its own HostName")
	command.MarkFlagsRequiredTogether("check-alias", "alias-host-name", "alias-file")
	for _, name := range []string{"check-scope", "check-alias", "alias-host-name", "alias-file", "alias-has-proxy", "alias-is-own-name"} {
		mustSucceed(command.Flags().MarkHidden(name))
	}
	return command
}

func (app *application) formatBlock(path string) ([]string, error) {
	aliasCriteria, nameCriteria, ownHostName, err := listCriteria(path)
	lines := []string{blockBegin}
	addHosts := func(criteria, sharingCriteria, hostToken string) {
		match, matchErr := app.formatScopedMatch(criteria, sharingCriteria)
		proxyCommand, proxyErr := app.formatProxyCommand(hostToken)
		lines, err = append(append(lines, match...), "    ProxyCommand "+proxyCommand), cmp.Or(err, proxyErr, matchErr)
	}
	addHosts(aliasCriteria, "", hostNameToken)
	// A control socket is named after the HostName, which two VMs may have in common.
	addHosts(nameCriteria, ownHostName, originalHostToken)
	proxyCommand, proxyErr := app.formatProxyCommand(hostNameToken) // libssh lacks originalHostToken.
	lines = append(lines, "# The next line is for libssh.", "Match "+libSSHCriteria, "    ProxyCommand "+proxyCommand)
	// "Host *" makes the user's options that follow the block apply to all hosts again.
	return append(lines, "Host *", blockEnd), cmp.Or(err, proxyErr)
}

func (app *application) runConfigSSH(path string, isDryRun, isRemoval bool) error {
	if path == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return newFailure(codeLocal, "name the file with --ssh-config", "%v", err)
		}
		path = filepath.Join(home, ".ssh", "config")
	}
	var block []string
	if !isRemoval {
		var err error
		if block, err = app.formatBlock(path); err != nil {
			return err
		}
	}
	current, err := sizelimit.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	updated, err := replaceBlock(string(current), block)
	if err != nil {
		return newFailure(codeInvalidConfig, "remove the rest of that block and run the command again", "%s: %v", path, err)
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

// replaceBlock returns content with block in place of the managed block, or at the start if it has
// none. It keeps every other byte, and fails unless the markers are absent or form one pair.
func replaceBlock(content string, block []string) (string, error) {
	body := strings.TrimPrefix(content, byteOrderMark)
	lines := slices.Collect(strings.Lines(body))
	begin, end := -1, -1
	for index, line := range lines {
		marker := strings.TrimSpace(line)
		isBegin := marker == blockBeginPrefix || strings.HasPrefix(marker, blockBeginPrefix+" ")
		switch {
		case isBegin && begin < 0:
			begin = index
		case marker == blockEnd && begin >= 0 && end < 0:
			end = index
		case isBegin || marker == blockEnd:
			return "", fmt.Errorf("line %d: unexpected marker %q", index+1, marker)
		}
	}
	if begin >= 0 && end < 0 {
		return "", fmt.Errorf("line %d: the block has no %q", begin+1, blockEnd)
	}
	newline := "\n"
	if len(lines) > 0 && strings.HasSuffix(lines[0], "\r\n") {
		newline = "\r\n"
	}
	var replacement strings.Builder
	for _, line := range block {
		replacement.WriteString(line + newline)
	}
	lines = slices.Replace(lines, max(begin, 0), end+1, replacement.String())
	return content[:len(content)-len(body)] + strings.Join(lines, ""), nil
}
