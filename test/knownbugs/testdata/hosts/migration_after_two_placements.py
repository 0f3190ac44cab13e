#!/usr/bin/env python3
"""A VM migrates after its source has missed two `vm place` commands that name that source.

CONTROL=1 runs only one.
"""
import time

from api_site import APIGuest
from libvirt_site import IS_CONTROL, EchoSession, run_scenario


def check_migration(site):
    guest = APIGuest(site, site.hosts[0])
    session = EchoSession(guest)
    for attempt in range(4):
        time.sleep(3.3)
        site.run("ip", "link", "set", guest.host.name, "nomaster")
        for _ in range(1 if IS_CONTROL else 2):
            site.run_ovgate("vm", "place", guest.name, "--tenant", "acme", "--host", guest.host.name)
        time.sleep(0.1)
        site.run("ip", "link", "set", guest.host.name, "master", "underlay")
        guest.migrate(site.hosts[1 - attempt % 2])
        time.sleep(1)
        if not session.wait_for_echo(10):
            return True, f"no echo for 10 s after the migration, with the roles {guest.host.list_roles()} on its destination"
    return False, "the session continued after 4 migrations"


run_scenario(check_migration)
