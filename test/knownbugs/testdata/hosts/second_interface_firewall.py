#!/usr/bin/env python3
"""Sessions to a libvirt guest with a second, firewalled interface hang, without a migration or a fault.

The VM's address is on eth0. The guest drops all IPv4 input on eth1, which is on another network, and has Linux's default
ARP settings. A shell runs `sleep 2.3; echo done` up to 50 times, one after the other. CONTROL=1 leaves the firewall rule out.
"""
import os
import select
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, OVGATE, log, read_cpu_times, run_scenario

SECOND_INTERFACE = ('<interface type="bridge"><source bridge="public"/><target dev="public0"/><mac address="52:54:00:12:34:99"/>'
                    '<model type="virtio"/><rom enabled="no"/></interface>')
GUEST_SETUP = "ip address add 172.16.0.5/24 dev eth1; ip link set eth1 up; echo ready\n"
GUEST_FIREWALL = "/usr/sbin/nft 'add table ip filter; add chain ip filter input { type filter hook input priority 0; }; add rule ip filter input iifname eth1 drop' || exit\n"
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 30))


def check_shell(site):
    site.build_guest_image(["/usr/sbin/nft"], ["nf_tables"])
    host = site.hosts[0]
    host.run("ip", "link", "add", "public", "up", "type", "bridge")
    domain = site.start_domain(devices=SECOND_INTERFACE)
    shell = subprocess.Popen([OVGATE, "connect", domain.name, "23"], env=site.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    shell.stdin.write((("" if IS_CONTROL else GUEST_FIREWALL) + GUEST_SETUP).encode())
    if (line := shell.stdout.readline()) != b"ready\n":
        raise RuntimeError(f"the guest's setup printed {line!r}")
    capture = subprocess.Popen([*host.prefix, "tcpdump", "-Z", "root", "-lnei", "public0", "tcp"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    delays_s, (idle_before, total_before) = [], read_cpu_times()
    for _ in range(50):
        time.sleep(0.3)
        sent_at = time.monotonic()
        shell.stdin.write(b"sleep 2.3; echo done\n")
        has_output = select.select([shell.stdout], [], [], 2.3 + TIMEOUT_S)[0] and shell.stdout.readline() == b"done\n"
        delays_s.append(time.monotonic() - sent_at - 2.3)
        if not has_output or delays_s[-1] > 2:
            break
    idle_after, total_after = read_cpu_times()
    capture.terminate()
    frames = capture.communicate()[0].strip().splitlines()
    log(f"{len(frames)} TCP frames went to the second interface", *frames[:1])
    log("delays beyond the sleep in s:", " ".join(f"{delay:.2f}" for delay in delays_s))
    log(site.run_ovgate("session", "list").stdout)
    return max(delays_s) > 2 or not has_output, (f"longest delay of a command: {max(delays_s):.1f} s{'' if has_output else ', without a result'}; "
                                                 f"cores {(idle_after - idle_before) / (total_after - total_before):.0%} idle; new session: {domain.dial_echo(45)}")


run_scenario(check_shell, host_count=1)
