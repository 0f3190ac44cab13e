package qemu

import (
	_ "embed"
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

//go:embed testdata/init
var initScript []byte

// absolutePathPattern matches the paths in the output of ldd and modprobe.
var absolutePathPattern = regexp.MustCompile(`/\S+`)

// guestImage is Debian's kernel with an initramfs of BusyBox and OpenSSH.
type guestImage struct {
	kernel, initramfs string
	// key is both the guest's host key and root's key.
	key, knownHosts string
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireSuccess(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := harness.Run(command)
	requireNoError(t, err)
	return output
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

func buildGuestImage(t *testing.T) guestImage {
	directory := t.TempDir()
	root := filepath.Join(directory, "root")
	image := guestImage{
		kernel: testenv.RequireFile(t, "/boot/vmlinuz-*-amd64"), initramfs: filepath.Join(directory, "initramfs"),
		key: filepath.Join(root, "etc", "key"), knownHosts: filepath.Join(directory, "known_hosts"),
	}
	addFile := func(path string, content []byte) {
		requireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o755))
		requireNoError(t, os.WriteFile(filepath.Join(root, path), content, 0o755))
	}
	findPaths := func(arguments ...string) []string {
		return absolutePathPattern.FindAllString(requireSuccess(t, exec.Command(testenv.RequireProgram(t, arguments[0]), arguments[1:]...)), -1)
	}
	busybox, sshd := testenv.RequireProgram(t, "busybox"), testenv.RequireFile(t, "/usr/sbin/sshd")
	// BusyBox cannot set the TCP parameters of a route.
	iproute := testenv.RequireFile(t, "/sbin/ip")
	addFile("init", initScript)
	addFile("bin/busybox", readFile(t, busybox))
	addFile("etc/passwd", []byte("root:*:0:0::/:/bin/sh\nsshd:*:100:100::/run/sshd:/bin/false\n"))
	// OpenSSH 9.8 and later consist of several programs.
	programs, _ := filepath.Glob("/usr/lib/openssh/sshd-*")
	for _, program := range append(programs, sshd, iproute) {
		for _, path := range append(findPaths("ldd", program), program) {
			addFile(path, readFile(t, path))
		}
	}
	version := strings.TrimPrefix(filepath.Base(image.kernel), "vmlinuz-")
	isAdded := map[string]bool{}
	for index, path := range findPaths("modprobe", "--set-version", version, "--show-depends", "--all", "virtio_pci", "virtio_net", "tcp_bbr") {
		if !isAdded[path] {
			addFile(fmt.Sprintf("modules/%02d-%s", index, filepath.Base(path)), readFile(t, path))
		}
		isAdded[path] = true
	}
	requireSuccess(t, exec.Command(testenv.RequireProgram(t, "ssh-keygen"), "-q", "-t", "ed25519", "-N", "", "-f", image.key))
	requireNoError(t, os.WriteFile(image.knownHosts, append([]byte("* "), readFile(t, image.key+".pub")...), 0o600))
	archive := exec.Command("sh", "-c", `find . | "$0" cpio -o -H newc > "$1"`, busybox, image.initramfs)
	archive.Dir = root
	requireSuccess(t, archive)
	return image
}

// listSSHOptions returns the options with which ssh logs in to the guest.
func (image guestImage) listSSHOptions() []string {
	return []string{"-F", "/dev/null", "-i", image.key, "-o", "UserKnownHostsFile=" + image.knownHosts, "-o", "BatchMode=yes", "-o", "KexAlgorithms=curve25519-sha256"}
}
