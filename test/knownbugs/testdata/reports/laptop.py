"""A session from the machine "laptop", whose network can go down."""
from testbed import *


def start_site(directory):
    site = Site(directory, host_count=1)
    site.start_nodes()
    site.create_vm("web")
    site.add_machine("laptop", "192.0.2.200")
    return site


def open_session(**variables):
    client = start_process("ovgate connect web 7 --log-level error", "laptop", env=dict(os.environ, **variables), bufsize=0,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    client.stdin.write(b"x")
    assert client.stdout.read(1) == b"x", "the session returned no echo"
    return client


@contextlib.contextmanager
def interrupt_network(client):
    """The session has one byte in transit during the outage."""
    run_shell("ip link set laptop nomaster")
    client.stdin.write(b"x")
    yield
    run_shell("ip link set laptop master br0")


def read_failure(client, timeout_s):
    """Returns None if the session is still open after timeout_s."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        client.wait(timeout_s)
        return client.stderr.read().decode().strip()
