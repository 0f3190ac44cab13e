#!/usr/bin/env python3
"""`virsh migrate --xml FILE` is cancelled, and then repeated with the same FILE, which keeps the offer element.

CONTROL=1 leaves the cancelled attempt out.
"""
import sys
import time

sys.dont_write_bytecode = True
from libvirt_site import IS_CONTROL, EchoSession, log, run_scenario


def check_retry(site):
    domain, destination = site.start_domain(), site.hosts[1]
    session = EchoSession(domain)
    xml_path = f"{site.directory}/migratable.xml"
    with open(xml_path, "w") as file:
        file.write(domain.run_virsh("dumpxml", "--migratable").stdout)
    if not IS_CONTROL:
        migration = domain.start_slow_migration(destination, "--live", "--xml", xml_path)
        domain.run_virsh("domjobabort")
        log("first attempt:", migration.communicate()[1].strip())
        time.sleep(2)
    domain.migrate(destination, "--live", "--xml", xml_path, "--bandwidth", "10000")
    if session.wait_for_echo(20):
        return False, "the session continued after the migration"
    log("listing:", domain.describe_listing())
    log("destination:", destination.get_status_text())
    return True, f"the guest runs on {destination.name}; session: {session.describe_state()}; new session: {domain.dial_echo()}"


run_scenario(check_retry)
