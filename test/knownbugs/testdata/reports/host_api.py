"""Hypervisor-side helpers for HostService, on top of testbed.Site."""
import json
import os
import signal
import socket
import time

from testbed import check_echo, read_to_end


def send_request(site, host, method, request, descriptor=None):
    """Sends one call on a new connection, and returns that connection without waiting for the response."""
    body = json.dumps(request).encode()
    message = f"POST /ovgate.v1.HostService/{method} HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(f"{site.directory}/{host}.sock")
    sent_count = 0 if descriptor is None else socket.send_fds(connection, [message[:1]], [descriptor])
    connection.sendall(message[sent_count:])
    return connection


def read_response(connection):
    """Returns the decoded body, which has the key "code" if the call failed."""
    with connection:
        body = read_to_end(connection)[0].partition(b"\r\n\r\n")[2]
    return json.loads(body) if body else {"code": "no_response"}


def call_unchecked(site, host, method, request, descriptor=None):
    response = read_response(send_request(site, host, method, request, descriptor))
    print(f"{method} on {host}: {str(response)[:260]}")
    return response


def freeze_node(site, name):
    site.processes[name].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, site.processes[name].pid, os.WSTOPPED)


def unfreeze_node(site, name):
    site.processes[name].send_signal(signal.SIGCONT)


def kill_node(site, name):
    site.processes[name].kill()
    site.processes[name].wait()


def get_role(site, host, vm_id):
    return next((vm["role"] for vm in site.call_host(host, "GetStatus", {}).get("vms", []) if vm["vmId"] == vm_id), "none")


def measure_echo(connection, timeout_s):
    """Returns the duration of one echo in seconds, or None if it failed or exceeded timeout_s."""
    connection.settimeout(timeout_s)
    start_time = time.monotonic()
    try:
        check_echo(connection)
    except (OSError, EOFError) as error:
        print("echo failed:", repr(error))
        return None
    return time.monotonic() - start_time
