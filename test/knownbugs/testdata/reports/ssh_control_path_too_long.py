#!/usr/bin/env python3
"""`ssh VM.ovgate` must work with ControlMaster and a long home directory, for which the user has chosen a short ControlPath.

CONTROL=1 uses a short home directory.
"""
import sys
sys.dont_write_bytecode = True
from testbed import *


def check(directory):
    site = Site(directory, gateway_count=1, host_count=1)
    site.start_nodes()
    site.create_vm("db")
    home = os.environ["HOME"] = "/run/alice" if IS_CONTROL else "/run/firstname.lastname@corp.example.com"
    run_shell(f"""mkdir -p {home}/.ssh; ssh-keygen -q -t ed25519 -N '' -f {directory}/key
        sed '/^root:/s|:/root:|:{home}:|' /etc/passwd > {directory}/passwd; mount --bind {directory}/passwd /etc/passwd""")
    start_process(f"/usr/sbin/sshd -D -f /dev/null -h {directory}/key -o AuthorizedKeysFile={directory}/key.pub -o StrictModes=no -o UsePAM=no -o PidFile=none", "db")
    with open(f"{home}/.ssh/config", "w") as file:
        file.write(f"Host *\n ControlMaster auto\n ControlPath /run/%C\n IdentityFile {directory}/key\n StrictHostKeyChecking accept-new\n LogLevel error\n")
    time.sleep(1)
    result = run_shell("ovgate config-ssh; ssh db.ovgate true", check=False)
    return result.returncode != 0, f"ssh exited with {result.returncode}: {result.stderr.strip()}"


run_main(check)
