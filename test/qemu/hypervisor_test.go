package qemu

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	domainName = "instance-1"
	domainUUID = "6f0b1f0e-5c1d-4a53-9d57-0d2f6a4b7c11"
)

var (
	//go:embed testdata/libvirt-host
	hypervisorScript string
	//go:embed testdata/domain.xml
	domainTemplate string
)

// hypervisor is a host with its own libvirtd. The daemon, its QEMU processes and the agent share
// PID and mount namespaces, and end with the first process of those.
type hypervisor struct {
	*host
	initPID, libvirtPID int
}

// printOuterPID prints the shell's PID in the test's namespace, whose /proc is still mounted, and runs the arguments.
const printOuterPID = `read -r pid _ </proc/self/stat && echo $pid && exec "$@" >>"$0.log" 2>&1`

// logExitStatus runs the arguments, and appends their exit status to the log. A signal's status is 128 plus its number.
const logExitStatus = `"$@"; echo "exit status $?" >>"$0.log"`

func startHypervisor(t *testing.T, h *host) *hypervisor {
	testenv.RequireProgram(t, "virsh")
	requireNoError(t, os.Mkdir(h.getPath("-libvirt"), 0o700))
	v := &hypervisor{host: h}
	v.initPID = v.startProcess(t, "unshare", "--pid", "--fork", "--kill-child", "sh", "-c", printOuterPID, h.name+"-init",
		"unshare", "--uts", "--mount-proc", "sh", "-c", hypervisorScript, "sh", h.name, domainUUID[:35]+h.name[len(h.name)-1:], h.getPath("-libvirt"),
		filepath.Join(harness.GetRepositoryRoot(t), "deploy/libvirt/qemu-hook"), harness.GetBinary(t, "ovgated"))
	v.waitForLog(t, "-init.log", "ready", 1)
	// A VXLAN device holds its UDP port on every address, as the Geneve device of OVN does.
	h.site.runScript(t, h.namespace, `ip link add occupant up type vxlan external dstport 6081`)
	v.startLibvirt(t)
	return v
}

// startProcess runs arguments, which print a PID, in the host's network namespace.
func (v *hypervisor) startProcess(t *testing.T, arguments ...string) int {
	pid, err := strconv.Atoi(harness.StartProcess(v.site.owner, v.site.newCommand(v.namespace, arguments...)))
	requireNoError(t, err)
	return pid
}

func (v *hypervisor) startDaemon(t *testing.T, logName string, arguments ...string) int {
	enter := []string{"nsenter", "--target", fmt.Sprint(v.initPID)}
	return v.startProcess(t, slices.Concat(
		[]string{"sh", "-c", logExitStatus, logName},
		enter, []string{"--pid", "sh", "-c", printOuterPID, logName},
		enter, []string{"--mount", "--uts", "--wdns=" + v.site.directory},
		arguments)...)
}

func (v *hypervisor) startLibvirt(t *testing.T) {
	path := "PATH=" + v.getPath("-libvirt/bin") + ":" + os.Getenv("PATH")
	v.libvirtPID = v.startDaemon(t, v.name+"-libvirtd", "env", path, testenv.RequireFile(t, "/usr/sbin/libvirtd"))
}

func (v *hypervisor) waitForLibvirt(t *testing.T) {
	waitForSuccess(t, func() *exec.Cmd { return v.newVirshCommand("list") })
}

func (v *hypervisor) startAgent(t *testing.T) {
	v.agentPID = v.startDaemon(t, v.name, slices.Concat(listRestrictionArguments(t), v.listAgentArguments(), []string{"--libvirt", "--tunnel-listen", v.address + ":6082"})...)
	waitForSuccess(t, func() *exec.Cmd { return v.newAgentCommand("status") })
}

func (v *hypervisor) getURI() string {
	return "qemu+unix:///system?socket=" + v.getPath("-libvirt/run/libvirt-sock")
}

func (v *hypervisor) newVirshCommand(arguments ...string) *exec.Cmd {
	return v.site.newCommand(v.namespace, append([]string{"virsh", "--connect", v.getURI()}, arguments...)...)
}

func (v *hypervisor) runVirsh(t *testing.T, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, v.newVirshCommand(arguments...))
}

// writeXML returns the path of a file with the given content.
func (v *hypervisor) writeXML(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "definition.xml")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func formatInterface(bridge, mac string) string {
	return fmt.Sprintf(`<interface type="bridge"><source bridge=%q/><mac address=%q/><model type="virtio"/><rom enabled="no"/></interface>`, bridge, mac)
}

func (v *hypervisor) defineDomain(t *testing.T) {
	v.defineDomainWithInterface(t, formatInterface("br0", guestMAC))
}

func (v *hypervisor) defineDomainWithInterface(t *testing.T, interfaceXML string) {
	image := v.site.image
	// libvirt would give QEMU every processor, whatever the affinity of the test.
	_, affinity, _ := strings.Cut(string(readFile(t, "/proc/self/status")), "Cpus_allowed_list:")
	replacer := strings.NewReplacer("$CPUS", strings.Fields(affinity)[0], "$CONSOLE", filepath.Join(v.site.directory, "domain-console.log"),
		"$UUID", domainUUID, "$KERNEL", image.kernel, "$INITRAMFS", image.initramfs, "$INTERFACE", interfaceXML)
	v.runVirsh(t, "define", v.writeXML(t, replacer.Replace(domainTemplate)))
}

func (v *hypervisor) countInLog(suffix, text string) int {
	content, _ := os.ReadFile(v.getPath(suffix))
	return strings.Count(string(content), text)
}

func (v *hypervisor) waitForLog(t *testing.T, suffix, text string, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if count := v.countInLog(suffix, text); count < expectedCount {
			return fmt.Errorf("%s%s has %q %d times, expected %d", v.name, suffix, text, count, expectedCount)
		}
		return nil
	})
}

// waitForProblem waits until the agent's status has a line about libvirt with the expected text.
func (v *hypervisor) waitForProblem(t *testing.T, expected string) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		status := requireSuccess(t, v.newAgentCommand("status"))
		if _, problems, _ := strings.Cut(status, "\nlibvirt: "); !strings.Contains(problems, expected) {
			return fmt.Errorf("expected %q in the status:\n%s", expected, status)
		}
		return nil
	})
}
