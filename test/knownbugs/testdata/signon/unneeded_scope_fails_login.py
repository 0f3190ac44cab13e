#!/usr/bin/env python3
"""Promise (single-sign-on.md): without --oidc-group, every user of a public application with PKCE and refresh tokens can log in.

Trigger: another application of the provider has a scope named groups. Keycloak lists all scopes of the realm in
scopes_supported (OIDCWellKnownProvider), and answers invalid_scope for one that the application has not been assigned.
Cause: Discover in internal/cli/sso/provider.go requests groups whenever it is listed, also for a tenant without groups.
"""
from testbed import *


class RealmProvider(Provider):
    scopes = ["openid", "profile", "email", "offline_access"] + ["groups"] * (not IS_CONTROL)

    def handle_authorize(self, parameters):
        if "groups" in parameters["scope"].split():
            return self.build_redirect(parameters, error="invalid_scope", error_description=f"not all of these are assigned: {parameters['scope']}")
        return super().handle_authorize(parameters)


def check_login(directory):
    user = User(directory)
    user.set_provider(RealmProvider(directory).issuer, flags="--oidc-group '*=member'")
    status, messages = user.log_in()
    if status != 0:
        return True, f"no user of a tenant without groups can log in: {messages}"
    return False, "the login works"


run_main(check_login)
