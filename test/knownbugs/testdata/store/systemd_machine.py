"""Runs a shell script in a QEMU guest without a network, with Debian's systemd and the package of `make dist` installed by dpkg."""
import glob
import os
import re
import shutil
import subprocess
import sys
import tempfile

IS_CONTROL = os.environ.get("CONTROL") == "1"
PACKAGES = "systemd libsystemd-shared coreutils dash bash util-linux mount passwd dpkg tar grep sed diffutils libc-bin iproute2"

BUILD_SCRIPT = r"""
mkdir -p root/{usr/{bin,sbin,lib,lib64},etc/systemd/system,proc,sys,dev,run,tmp,root,var/{tmp,log,lib/dpkg/{info,updates}}}
for name in bin sbin lib lib64; do ln -s usr/$name root/$name; done
{ dpkg -L $PACKAGES; command -v busybox; } | grep -E '^/(usr/)?(s?bin|lib)/' | while read -r path; do [ -d "$path" ] || echo "$path"; done > files
grep -E 'bin/|/systemd/[^/]*$' files | xargs ldd 2> /dev/null | grep -oE '/[^ ]+ \(' | cut -d' ' -f1 | sort -u > libraries
copy_files() { sed -E 's,^/(s?bin|lib),/usr/\1,' "$1" | sort -u | xargs -d '\n' cp "$2" --remove-destination --parents -t root; }
copy_files files -P
copy_files libraries -L
echo 'root:x:0:0::/root:/bin/sh' > root/etc/passwd
echo 'root:x:0:' > root/etc/group
echo ID=debian > root/etc/os-release
echo 0123456789abcdef0123456789abcdef > root/etc/machine-id
touch root/var/lib/dpkg/status root/etc/login.defs
cp "$PACKAGE" root/ovgate.deb
cp scenario.sh root/
printf '%s\n' '[Service]' 'ExecStart=/bin/bash /scenario.sh' 'ExecStopPost=/bin/busybox reboot -f' 'StandardOutput=tty' 'TTYPath=/dev/ttyS0' \
  'Environment=HOME=/root SYSTEMD_PAGER= SYSTEMD_COLORS=0' 'WorkingDirectory=/root' > root/etc/systemd/system/scenario.service
mkfs.ext4 -q -d root disk 1G > /dev/null
"""


def run_guest_script(script, timeout_s=180):
    """script prints a line that starts with `BUG: ` or `OK: `. The exit status is 1, 0, or 2 without such a line."""
    directory = tempfile.mkdtemp(prefix="ovgate-systemd-")
    try:
        package = os.environ.get("PACKAGE")
        if not package:
            subprocess.run(["make", "dist", "CLIENT_PLATFORMS=", f"DIST={directory}/dist"], check=True, stdout=subprocess.DEVNULL)
            [package] = glob.glob(f"{directory}/dist/*.deb")
        with open(f"{directory}/scenario.sh", "w") as file:
            file.write(f"set -e\nCONTROL={int(IS_CONTROL)}\ndpkg --force-depends --install /ovgate.deb 2> /dev/null\n{script}")
        subprocess.run(["bash", "-ec", BUILD_SCRIPT], cwd=directory, check=True, umask=0o022, env=dict(os.environ, PACKAGES=PACKAGES, PACKAGE=os.path.abspath(package)))
        output = subprocess.run([
            "timeout", str(timeout_s), "qemu-system-x86_64", "-accel", "tcg", "-m", "1024", "-nodefaults", "-display", "none", "-no-reboot", "-serial", "stdio",
            "-kernel", sorted(glob.glob("/boot/vmlinuz-*-cloud-amd64"))[-1], "-drive", f"file={directory}/disk,format=raw,if=none,id=disk,cache=unsafe",
            "-device", "nvme,drive=disk,serial=1", "-append", "console=ttyS0 quiet panic=-1 no_timer_check cryptomgr.notests root=/dev/nvme0n1 rootwait rw "
            "init=/lib/systemd/systemd systemd.unit=scenario.service"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, errors="replace").stdout
        print(output)
        verdict = re.findall(r"^(?:BUG|OK): .*", output, re.MULTILINE)[-1]
    except Exception as error:
        print(f"SETUP FAILED: {error!r}")
        sys.exit(2)
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict)
    sys.exit(int(verdict.startswith("BUG")))
