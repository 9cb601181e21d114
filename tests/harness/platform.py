"""A platform's export and its nginx on the operator's machine, and the fleets that import its builds, all on the bridge."""

import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness import background, inside, need, sh, wait_for
from harness.bridge import host, make_bridge, v4
from harness.commands import Commands

MIRROR = f"https://{v4(99)}"
ADDRESS_URL = f"{MIRROR}/address"
NGINX = """daemon off; master_process off; user root; pid nginx.pid; events { worker_connections 4096; }
http {
  log_format short '$remote_addr $body_bytes_sent $uri'; access_log requests short;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  server {
    listen 443 ssl; ssl_certificate own.pem; ssl_certificate_key own.key; root export/public;
    location = /address { access_log off; return 200 "$remote_addr\\n"; }
  }
}"""


class Platform(Commands):
    def __init__(self):
        super().__init__()
        make_bridge()
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        sh(f"{new} -subj /CN=platform -keyout ca.key -out ca.pem")
        own = f"-addext subjectAltName=IP:{v4(99)} -addext basicConstraints=CA:FALSE"
        sh(f"{new} -subj /CN=mirror {own} -CA ca.pem -CAkey ca.key -keyout own.key -out own.pem")
        os.environ["SSL_CERT_FILE"] = str(self.root / "ca.pem")
        Path("nginx.conf").write_text(NGINX)
        self.nginx = background(["nginx", "-p", self.root, "-c", "nginx.conf", "-e", "stderr"], "nginx.log")
        wait_for(lambda: socket.socket().connect_ex((v4(99), 443)) == 0, 20, "nginx")

    def release(self, folder, branch, *fleets):
        """Exports a folder as a build of its name, and moves the branch to it there and on these fleets."""
        self.must(f"publish --export export {folder} --name {Path(folder).name}", quiet=True, timeout=600)
        self.must(f"branch set --export export {branch} {Path(folder).name}", quiet=True)
        self.key = self.must("refresh --export export", quiet=True).out.strip()
        for fleet in fleets:
            fleet.admin(f"import export/private/bundles/{Path(folder).name}")
            fleet.admin(f"branch set {branch} {Path(folder).name}")

    def sent_to(self, n):
        """The bytes of the requests that have ended, from the machine with this number."""
        rows = [line.split() for line in Path("requests").read_text().splitlines()]
        return sum(int(row[1]) for row in rows if row[0] == v4(n))

    def get(self, on, name, folder, *players, options=""):
        """Starts `get` with the mirror. A player is a fleet and an identity."""
        words = f"get {name} -o {folder} --mirror {MIRROR} --mirror-key {self.key} {options}".split()
        for fleet, identity in players:
            words += "--profile", f"{fleet.name}.toml", "--token-file", fleet.token_file(identity)
        return Player(on, [self.program, *words], folder)


class Fleet:
    """Its folder has its name, and so has its profile for launchers."""

    def __init__(self, platform, name, numbers, prefix, more="", link="1Gbit", lines="25Mbit..200Mbit"):
        self.platform, self.name, self.numbers, self.edges = platform, name, numbers, {}
        slowest, fastest = lines.split("..")
        rates = f"--backbone {link} --slowest-line {slowest} --fastest-line {fastest} --interface eth0"
        platform.must(f"init --dir {name} {rates} {' '.join(map(v4, numbers))}", quiet=True)
        for index, n in enumerate(numbers):
            host(f"edge{n}", n)
            sh(f"sed -i '/^threads = /d; 1i threads = 1' {name}/edge-{index}/edge.toml")
        self.start()
        Path("map.toml").write_text(f'{more}\n[[link]]\nname = "all"\nrate = "{link}"\nprefixes = ["{prefix}"]\n')
        self.admin("network set map.toml")
        Path(f"{name}.toml").write_text(self.admin("network profile").out)

    def admin(self, line):
        return self.platform.must(f"{line} --fleet {self.name}", quiet=True, timeout=600)

    def allow_newcomers(self, wait, rate):
        sh(f'sed -i \'s/^wait = .*/wait = "{wait}"/; s/^rate = .*/rate = "{rate}"/\' {self.name}.toml')

    def token_file(self, identity, options=""):
        path = Path(f"{self.name}-{identity}.token")
        if not path.exists():
            path.write_text(self.admin(f"token {identity} {options}").out)
        return path

    def start(self, wait=True):
        for index, n in enumerate(self.numbers):
            if n not in self.edges:
                command = [self.platform.program, "edge", "--config", f"{self.name}/edge-{index}/edge.toml"]
                self.edges[n] = background([*inside(f"edge{n}"), *command], f"edge-{n}.log")
        need(not wait or self.platform.is_ready(self.name, 90), f"{self.name} did not become ready")

    def kill(self, *numbers):
        for edge in [self.edges.pop(n) for n in numbers or list(self.edges)]:
            edge.send_signal(signal.SIGKILL)
            edge.wait()


class Player:
    """A launcher or `get` that installs to a folder."""

    def __init__(self, on, command, folder):
        self.folder, self.path, self.began = folder, Path(f"{folder}.log"), time.time()
        self.path.write_text("")
        self.process = background([*inside(on), *command], self.path)

    def log(self):
        return self.path.read_text()

    def await_words(self, words, seconds=60):
        wait_for(lambda: words in self.log(), seconds, f"{words!r} from {self.folder}")

    def has_installed(self, source, seconds=120):
        try:
            code = self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return False
        return code == 0 and not sh(
            "diff", "-rq", "--no-dereference", "-x", ".tidecast", source, self.folder, check=False
        )


def limit(name, rate):
    """Sets the rate of the line to a machine."""
    sh(f"tc qdisc replace dev p-{name} root tbf rate {rate} burst 64kb latency 60ms")


def move(name, n):
    """Gives a machine another address, as a new network would."""
    sh(
        f"ip -4 address flush dev eth0; ip address add {v4(n)}/24 dev eth0; ip route replace 224.0.0.0/4 dev eth0",
        on=name,
    )
