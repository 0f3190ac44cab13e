package deployment

import (
	"debug/macho"
	"debug/pe"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// mainJobScript carries a session through a migration.
const mainJobScript = `
trap 'ovgate-sim down >&2' EXIT
ovgate-sim up --controls 1 --gateways 1 --hosts 2 --detach >&2
ovgate-sim vm create web >&2
(echo before; ovgate-sim vm migrate web --blackout 500ms >&2; echo after) | ovgate connect web 7`

// checkInstalledPrograms runs a session through a migration, outside the checkout.
func checkInstalledPrograms(t *testing.T, binaryDirectory, version string) {
	for _, name := range []string{"ovgate", "ovgated", "ovgate-sim"} {
		path := filepath.Join(binaryDirectory, name)
		if output := requireSuccess(t, exec.Command(path, "--version")); !strings.Contains(output, version) {
			t.Errorf("%s --version printed %q, expected %s", name, output, version)
		}
		if output := requireSuccess(t, exec.Command("go", "version", "-m", path)); !strings.Contains(output, "multipathtcp=0") {
			t.Errorf("%s lacks the GODEBUG setting of go.mod", name)
		}
	}
	command := exec.Command("sh", "-ec", mainJobScript)
	command.Dir = t.TempDir()
	command.Env = []string{"PATH=" + binaryDirectory + ":/usr/bin:/bin", "OVGATE_SIM_DIR=" + command.Dir + "/trial", "OVGATE_CONFIG=" + command.Dir + "/trial/admin.yaml"}
	if output := requireSuccess(t, command); output != "before\nafter\n" {
		t.Errorf("the session printed %q, expected both lines", output)
	}
}

func extractPackage(t *testing.T) (root string) {
	testenv.RequireProgram(t, "dpkg-deb")
	root = t.TempDir()
	requireSuccess(t, exec.Command("dpkg-deb", "--extract", getPackage(t, oldVersion), root))
	return root
}

func TestDebianPackage(t *testing.T) {
	t.Parallel()
	root := extractPackage(t)
	findFile(t, root, "usr/share/ovgate/monitoring/alerts.yaml")
	// libvirt ignores a hook that is not executable.
	requireSuccess(t, exec.Command(findFile(t, root, "etc/libvirt/hooks/qemu.d/ovgate"), "web-1", "prepare", "begin", "-"))
	findFile(t, root, "usr/share/doc/ovgate/deploy.md")
	findFile(t, root, "usr/share/doc/ovgate/CHANGELOG.md")
	checkInstalledPrograms(t, filepath.Join(root, "usr", "bin"), oldVersion)
}

func TestArchives(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "zip")
	testenv.RequireProgram(t, "unzip")
	output := t.TempDir()
	// A version without a tag, as in a fresh clone.
	runMakeDist(t, "abc1234-dirty", output, "CLIENT_PLATFORMS=darwin/arm64 windows/amd64")
	extract := exec.Command("sh", "-ec", `sha256sum --check SHA256SUMS; for file in *.tar.gz; do tar -xf "$file"; done; unzip -q *.zip`)
	extract.Dir = output
	if checked := strings.Count(requireSuccess(t, extract), ": OK"); checked != 4 {
		t.Errorf("SHA256SUMS has %d files, expected 4", checked)
	}
	findFile(t, output, "ovgate_0.0.0+abc1234+dirty_*.deb")
	findFile(t, output, "*_linux_*/systemd/ovgate-gateway@.service")
	findFile(t, output, "*_linux_*/libvirt/qemu-hook")
	requireSuccess(t, exec.Command(findFile(t, output, "*_linux_*/ovgated"), "--version"))
	darwin, err := macho.Open(findFile(t, output, "*_darwin_arm64/ovgate"))
	requireNoError(t, err)
	defer darwin.Close()
	windows, err := pe.Open(findFile(t, output, "*_windows_amd64/ovgate.exe"))
	requireNoError(t, err)
	defer windows.Close()
	if darwin.Cpu != macho.CpuArm64 || windows.Machine != pe.IMAGE_FILE_MACHINE_AMD64 {
		t.Errorf("architectures are %v for macOS and %#x for Windows", darwin.Cpu, windows.Machine)
	}
}

// publishScript commits the working tree of $1, as it is now, to a new repository.
const publishScript = `
git -C "$1" ls-files -z --cached --others --exclude-standard | tar -C "$1" --null --ignore-failed-read -T - -c | tar -x
git init --quiet
git add --all
git -c user.name=test -c user.email=test@example.com commit --quiet --message release
git tag "$2"`

func TestGoInstall(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "git")
	const module = "github.com/ovgate/ovgate"
	publish := exec.Command("sh", "-ec", publishScript, "sh", harness.GetRepositoryRoot(t), oldVersion)
	publish.Dir = t.TempDir()
	requireSuccess(t, publish)

	// A private module cache keeps this release out of the user's, which serves the dependencies.
	directory := t.TempDir()
	settings := strings.Fields(requireSuccess(t, exec.Command("go", "env", "GOMODCACHE", "GOPROXY")))
	install := newBuildCommand("go", "install", "-trimpath", "-modcacherw", module+"/cmd/...@"+oldVersion)
	install.Dir = directory
	install.Env = append(os.Environ(), "GOBIN="+directory+"/bin", "GOMODCACHE="+directory+"/modules", "GOFLAGS=", "CGO_ENABLED=0",
		fmt.Sprintf("GOPROXY=file://%s/cache/download,%s", settings[0], settings[1]), "GONOPROXY="+module, "GONOSUMDB=*",
		"GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+publish.Dir+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+module)
	requireSuccess(t, install)
	checkInstalledPrograms(t, directory+"/bin", oldVersion)
}

func TestSystemdUnits(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "systemd-analyze")
	root := extractPackage(t)
	units := filepath.Join(root, "lib", "systemd", "system")
	// With --root, it also checks that the package has each unit's program.
	for _, name := range []string{"sysinit.target", "network-online.target"} {
		requireNoError(t, os.WriteFile(filepath.Join(units, name), []byte("[Unit]\n"), 0o644))
	}
	verify := exec.Command("systemd-analyze", "verify", "--man=no", "--root", root, "ovgate-control.service", "ovgate-host.service", "ovgate-gateway@100.service")
	if output, err := verify.CombinedOutput(); err != nil || len(output) > 0 {
		t.Errorf("systemd-analyze verify: %v\n%s", err, output)
	}
	gateway := parseUnit(readFile(t, units, "ovgate-gateway@.service"))
	// ExecStop could send a second signal, OOMPolicy could stop it for another process, and the others end it by a timer.
	for key, expected := range map[string]string{"TimeoutStopSec": "infinity", "OOMPolicy": "continue", "ExecStop": "", "WatchdogSec": "", "RuntimeMaxSec": "", "KillSignal": ""} {
		if gateway[key] != expected {
			t.Errorf("the gateway's unit has %s=%s, expected %q", key, gateway[key], expected)
		}
	}
}

var (
	flagPattern     = regexp.MustCompile(`(?m)^ +--([a-z-]+) .*?(?:\(default ["\[]?([^ "\]]+)["\]]?\))?$`)
	endpointPattern = regexp.MustCompile(`192\.0\.2\.\d+:\d+`)
)

func TestHelpAgreesWithDocumentation(t *testing.T) {
	t.Parallel()
	root := harness.GetRepositoryRoot(t)
	sections := strings.Split(readFile(t, root, "docs", "daemons.md"), "\n## ")
	guide := readFile(t, root, "docs", "deploy.md")
	for index, role := range []string{"control", "gateway", "host"} {
		help := requireSuccess(t, exec.Command(harness.GetBinary(t, "ovgated"), role, "--help"))
		for _, match := range flagPattern.FindAllStringSubmatch(help, -1) {
			name, defaultValue := match[1], match[2]
			tableRow := regexp.MustCompile("(?m)^\\| [^|]*`" + name + "`[^|]*\\|[^|]*\\|").FindString(sections[1] + sections[2+index])
			if tableRow == "" || !strings.Contains(tableRow, defaultValue) {
				t.Errorf("docs/daemons.md has the row %q for %s --%s, expected one with the default %q", tableRow, role, name, defaultValue)
			}
		}
		for _, endpoint := range endpointPattern.FindAllString(help, -1) {
			if _, port, _ := strings.Cut(endpoint, ":"); !strings.Contains(guide, endpoint) && !strings.Contains(guide, "cluster-listen: $ADDRESS:"+port) {
				t.Errorf("the help of %s has the endpoint %s, and docs/deploy.md has not", role, endpoint)
			}
		}
	}
}

func TestEveryBlockOfTheGuideIsUsed(t *testing.T) {
	t.Parallel()
	guide, sources := readFile(t, harness.GetRepositoryRoot(t), "docs", "deploy.md"), readFile(t, "site_test.go")+readFile(t, "deployment_test.go")+readFile(t, "laptop_test.go")
	matches := blockPattern.FindAllStringSubmatch(guide, -1)
	if count := strings.Count(guide, "```sh"); count != len(matches) {
		t.Errorf("docs/deploy.md has %d shell blocks, and %d with a title", count, len(matches))
	}
	for _, match := range matches {
		if !strings.Contains(sources, `Block("`+match[1]+`"`) {
			t.Errorf("no test runs the block %q", match[1])
		}
	}
}
