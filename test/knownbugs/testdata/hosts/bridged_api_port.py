#!/usr/bin/env python3
"""A VM is attached through the host API by a persistent TAP device that a Linux bridge joins to the guest.

The agent has --libvirt. CONTROL=1 deletes its FDB entry from the bridge.
"""
import http.client, json, socket, subprocess, sys
sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, QEMUGuest, SetupError, log, run_scenario


def check_bridged_port(site):
    host = site.hosts[0]
    vm = QEMUGuest(site, 1, host, None)
    guest = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec socat TCP-LISTEN:7,fork EXEC:cat"], stdout=subprocess.PIPE)
    guest.stdout.readline()
    host.run("sh", "-ec", f"ip tuntap add port0 mode tap vnet_hdr; ip link set port0 up master br0; ip link add guest0 up master br0 type veth peer name eth0 address {vm.mac} netns {guest.pid}")
    site.run("nsenter", "--target", str(guest.pid), "--net", "sh", "-ec", "ip address add 10.1.0.5/24 dev eth0; ip link set eth0 up; ip route add 198.19.240.0/20 dev eth0")

    def attach_vm(epoch):
        body = json.dumps({"vm": {"id": vm.vm_id, "vni": 5001, "address": vm.address}, "epoch": epoch, "device": {"name": "port0", "mac": vm.mac}})
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(f"{host.directory}/api.sock")
            connection.sendall(f"POST /ovgate.v1.HostService/Attach HTTP/1.1\r\nHost: host\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            response = http.client.HTTPResponse(connection)
            response.begin()
            if response.status != 200:
                raise SetupError(f"Attach: {response.read()}")
            return json.loads(response.read())["epoch"]

    if IS_CONTROL:
        host.run("bridge", "fdb", "delete", "02:6f:76:67:00:01", "dev", "br0", "self", check=False)
    attach_vm(0)
    result = vm.dial_echo(10)
    log([line for line in host.run("bridge", "fdb").stdout.splitlines() if "02:6f:76" in line])
    return result != "ok", f"a dial to the VM behind the bridge: {result}"


run_scenario(check_bridged_port, host_count=1)
