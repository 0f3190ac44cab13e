#!/usr/bin/env python3
"""If `ca activate` and `ca retire` succeed, the first CA is no longer trusted.

strace fails the last write of `ca add` in the cluster directory with ENOSPC. CONTROL=1 omits that fault.
"""
import os
import subprocess
import sys
import tempfile
sys.dont_write_bytecode = True
from cluster import BINARY_DIRECTORY, IS_CONTROL_RUN, run_scenario


def check_retirement():
    with tempfile.TemporaryDirectory() as directory:
        def run_step(*arguments, prefix=()):
            return subprocess.run([*prefix, f"{BINARY_DIRECTORY}/ovgated", *arguments, "--dir", directory]).returncode

        assert run_step("init") == 0
        first_ca = open(f"{directory}/ca.pem").read().strip()
        fault = ["strace", "-f", "-o", os.devnull, "-P", f"{directory}/next-ca-key.pem", "-e", "inject=renameat,renameat2:error=ENOSPC"]
        assert (run_step("ca", "add", prefix=[] if IS_CONTROL_RUN else fault) == 0) == IS_CONTROL_RUN
        if run_step("ca", "activate") != 0 or run_step("ca", "retire") != 0:
            return False, "a step after the failed `ca add` is refused"
        is_trusted = first_ca in open(f"{directory}/nodes/control-0/ca.pem").read()
        return is_trusted, f"`ca activate` and `ca retire` exited with 0, and the nodes trust the {'first' if is_trusted else 'second'} CA"


run_scenario(check_retirement)
