#!/usr/bin/env python3
"""`ovgate login` with a token in the format of 0.1.0 reaches a mock broker that has another CA, and only the token's hash, as a backup does.

CONTROL=1 uses a token that names its CA.
"""
import hashlib
import hmac
import http.server
import ssl
from testbed import *


def encode_field(number, value):
    """Returns a protobuf field of the type bytes. value is shorter than 16 KiB."""
    return bytes([number << 3 | 2, len(value) & 127 | 128, len(value) >> 7]) + value


def start_mock_broker(directory, token_hash, authorizations):
    ca = open(f"{directory}/ca.pem", "rb").read()
    body = encode_field(1, ca) + encode_field(2, hmac.digest(token_hash, b"ovgate authority proof\0" + ca, "sha256"))

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            authorizations.append(self.headers.get("Authorization", ""))
            if not self.path.endswith("/GetAuthority"):
                return self.send_error(403)
            self.send_response(200)
            self.send_header("Content-Type", "application/proto")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{directory}/nodes/control-0/node.pem", f"{directory}/nodes/control-0/node-key.pem")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 7443), Handler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    start_thread(server.serve_forever)


def check_login(directory):
    for name in ("own", "other"):
        run_shell(f"ovgated init --dir {directory}/{name} --controls control-0 --gateways gateway-0,gateway-1 --hosts host-0")
    token = open(f"{directory}/own/operator-token").read().strip()
    if not IS_CONTROL:
        token = token.rsplit("_", 1)[0]
    authorizations = []
    start_mock_broker(f"{directory}/other", hashlib.sha256(token.encode()).digest(), authorizations)
    message = run_shell("ovgate login --broker 127.0.0.1:7443 --token-stdin", input=token, check=False).stderr.strip()
    if f"Bearer {token}" in authorizations:
        return True, "login sent the token to a server that had only its hash"
    assert "did not prove its CA" in message, message
    return False, message


run_main(check_login)
