"""One edge, an HTTPS origin and a CONNECT proxy, all inside the script's own network namespace."""

import contextlib
import http.server
import os
import select
import socket
import ssl
import subprocess
import threading

from harness import PROGRAM, give_up, sh
from harness.provider import Provider

DATA = os.urandom(1 << 20)
# What has reached the proxy, and the addresses from which the origin was asked. The proxy uses 127.0.0.1.
TUNNELS, CALLERS = [], []


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_GET(self):
        CALLERS.append(self.client_address[0].removeprefix("::ffff:"))
        if self.path.startswith("/to/"):
            self.send_response(302)
            self.send_header("Location", self.path.removeprefix("/to/"))
            self.send_header("Content-Length", 0)
            return self.end_headers()
        self.send_response(200)
        self.send_header("ETag", '"a"')
        self.send_header("Content-Length", len(DATA))
        self.end_headers()
        self.wfile.write(DATA)

    def do_CONNECT(self):
        TUNNELS.append(self.path)
        self.close_connection = True
        with socket.create_connection(("127.0.0.1", 8443)) as origin, contextlib.suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            while data := (ready := select.select([origin, self.connection], [], [])[0][0]).recv(65536):
                (self.connection if ready is origin else origin).sendall(data)


class Server(http.server.ThreadingHTTPServer):
    address_family = socket.AF_INET6

    def handle_error(self, *_):
        pass


def start():
    Provider().found(1)
    new = "openssl req -x509 -newkey ed25519 -nodes"
    sh(f"{new} -keyout ca.key -out ca.pem -subj /CN=ca")
    sh(
        f"{new} -keyout s.key -out s.pem -subj /CN=s -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
        " -addext subjectAltName=IP:127.0.0.1,IP:192.0.2.99,IP:2001:db8::99"
    )
    origin, tls = Server(("::", 8443), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("s.pem", "s.key")
    origin.socket = tls.wrap_socket(origin.socket, server_side=True)
    for server in origin, Server(("::", 3128), Handler):
        threading.Thread(target=server.serve_forever, daemon=True).start()


def run(argv, proxy):
    TUNNELS.clear()
    CALLERS.clear()
    env = dict(os.environ, **({"HTTPS_PROXY": proxy} if proxy else {}))
    return subprocess.run(argv, env=env, capture_output=True, text=True, check=False)


def publish(url, name, proxy):
    return run(
        [PROGRAM, "publish", "--fleet", "fleet", url, "--name", name, "--ca-file", "ca.pem", "--timeout", "2s"], proxy
    )


def check_with_curl(url, proxy):
    if run(["curl", "-sSf", "--cacert", "ca.pem", "-o", "/dev/null", url], proxy).returncode or not TUNNELS:
        give_up("curl does not get through the proxy")
