#!/usr/bin/env python3
"""With an external etcd of three members, a hung disk on one follower must not stop a broker.

strace delays the fdatasync calls of the follower that has the control node's watch. CONTROL=1 delays those of the other follower.
"""
import sys
sys.dont_write_bytecode = True
from external_etcd import *

FAULT_DURATION_S = 60


def check(directory):
    site = Site(directory, host_count=1)
    etcd = EtcdCluster(site)
    site.start_nodes({"store": etcd.flag})
    site.create_vm("web")
    watched_index = etcd.count_watches().index(1)
    leader_index = (watched_index + 1) % 3
    etcd.move_leader(leader_index)
    faulty_member = etcd.processes[(watched_index + 2) % 3 if IS_CONTROL else watched_index]
    start_process(f"strace -f -qq -o /dev/null -p {faulty_member.pid} -e trace=fdatasync -e inject=fdatasync:delay_enter=600s")
    time.sleep(1)
    run_shell("ovgate tenant create globex", check=False)  # Any write, as after a migration.
    time.sleep(FAULT_DURATION_S)
    etcd.commit_write(leader_index)
    result = run_shell("ovgate connect web 7", check=False, input="x")
    return result.stdout != "x", f"after {FAULT_DURATION_S} s etcd commits writes, and connect exited with {result.returncode}: {result.stderr.strip()}"


run_main_with_etcd(check)
