#!/usr/bin/env python3
"""A domain migrates with a definition whose offer a cancelled migration has voided, while the source's agent is down.

CONTROL=1 leaves that agent running.
"""
from libvirt_site import IS_CONTROL, EchoSession, run_scenario, wait_until


def check_session(site):
    domain, (source, destination) = site.start_domain(), site.hosts
    session, path = EchoSession(domain), f"{site.directory}/old.xml"
    with open(path, "w") as file:
        file.write(domain.run_virsh("dumpxml", "--migratable").stdout)
    migration = domain.start_slow_migration(destination, "--live", "--xml", path)
    domain.run_virsh("domjobabort")
    migration.wait(60)
    wait_until(lambda: int(domain.get_listing()["epoch"]) > 1000, 30, "the withdrawal of the offer")
    if not IS_CONTROL:
        source.stop_agent()
    domain.migrate(destination, "--live", "--xml", path, "--bandwidth", "10000")
    if session.wait_for_echo(10):
        return False, "the session continues"
    return True, f"no echo for 10 s without the source's agent: {domain.describe_listing()}; session: {session.describe_state()}"


run_scenario(check_session)
