#!/usr/bin/env python3
"""A session's segments go to a guest's second interface after the guest has sent no IP packet for some seconds.

The guest's firewall drops all input for 5 s, while both interfaces answer ARP. CONTROL=1 sets arp_ignore.
"""
import subprocess

from libvirt_site import IS_CONTROL, EchoSession, SetupError, run_scenario

SECOND_INTERFACE = ('<interface type="bridge"><source bridge="public"/><target dev="public0"/><mac address="52:54:00:12:34:99"/>'
                    '<model type="virtio"/><rom enabled="no"/></interface>')
GUEST_SCRIPT = f"""set -e
echo {int(IS_CONTROL)} > /proc/sys/net/ipv4/conf/eth1/arp_ignore
ip address add 172.16.0.5/24 dev eth1
ip link set eth1 up
/usr/sbin/nft 'add table ip filter; add chain ip filter input {{ type filter hook input priority 0; policy drop; }}'
sleep 5
/usr/sbin/nft flush ruleset
echo done
exit
"""


def check_interface(site):
    site.build_guest_image(["/usr/sbin/nft"], ["nf_tables"])
    host = site.hosts[0]
    host.run("ip", "link", "add", "public", "up", "type", "bridge")
    domain = site.start_domain(devices=SECOND_INTERFACE)
    capture = subprocess.Popen([*host.prefix, "tcpdump", "-Z", "root", "--immediate-mode", "-lni", "public0", "tcp"],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    EchoSession(domain)
    if (output := site.run_ovgate("connect", domain.name, "23", input=GUEST_SCRIPT).stdout) != "done\n":
        raise SetupError(f"the guest's script printed {output!r}")
    capture.terminate()
    segment_count = len(capture.communicate()[0].strip().splitlines())
    return segment_count > 0, f"{segment_count} segments went to the second interface"


run_scenario(check_interface, host_count=1)
