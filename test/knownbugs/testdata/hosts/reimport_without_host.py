#!/usr/bin/env python3
"""A running domain that is deleted and imported again without `host` stays unreachable for minutes, not 10 s.

That is the only way to rename a VM. CONTROL=1 gives the `host` column.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, log, poll_until, run_scenario


def check_import(site):
    domain = site.start_domain()
    site.run_ovgate("vm", "delete", domain.name)
    domain.name = "renamed"
    if IS_CONTROL:
        domain.import_vm()
    else:
        site.run_ovgate("vm", "import", "-", "--tenant", "acme", input=f"provider_id,name,overlay,address\n{domain.uuid},{domain.name},legacy,{domain.address}\n")
    imported_at = time.monotonic()
    is_reachable = poll_until(lambda: domain.dial_echo() == "ok", int(os.environ.get("TIMEOUT_S", 40)))
    duration_s = time.monotonic() - imported_at
    log(domain.host.get_status_text())
    return duration_s > 20 or not is_reachable, f"{duration_s:.0f} s after the import, a new session gets: {domain.dial_echo()}"


run_scenario(check_import, host_count=1)
