"""A platform's login service, and every kind of ban."""

import os
import time
from pathlib import Path

import jwt
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness import give_up


def login_service(lab, options, name="login"):
    """Has the fleet trust a new key, and returns a function that signs tokens with it."""
    key = ec.generate_private_key(ec.SECP256R1())
    Path(f"{name}.pem").write_bytes(key.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo))
    lab.admin(f"token-key add {name}.pem {options}")

    def sign(sub, life=3600, **claims):
        now = int(time.time())
        return jwt.encode({"sub": sub, "aud": "tidecast", "nbf": now - 5, "exp": now + life, **claims}, key, "ES256")

    return sign


class Bans:
    """One console for each way to be locked out, and one, "spared", that is not. Each has a title of its own name."""

    KINDS = ["revoked", "expired", "past-grace", "key-removed", "withdrawn", "put-off", "spared"]

    def __init__(self, lab, size):
        self.lab = lab
        for kind in self.KINDS:
            lab.title(kind, size)
        self.plain, self.graced = (
            login_service(lab, "--platform plain", "plain"),
            login_service(lab, "--platform graced --grace 10s", "graced"),
        )
        self.doomed = login_service(lab, "--platform doomed", "doomed")
        self.fingerprint = next(
            line for line in lab.admin("token-key list").out.splitlines() if "doomed" in line
        ).split()[0]

    def tokens(self, seconds):
        """The bans fall in so many seconds."""
        self.due = int(time.time()) + seconds
        special = {
            "expired": self.plain("expired", exp=self.due),
            "past-grace": self.graced("past-grace", exp=self.due - 10),
            "key-removed": self.doomed("key-removed"),
        }
        return {kind: special.get(kind) or self.plain(kind) for kind in self.KINDS}

    def impose(self):
        leader = self.lab.edges[self.lab.status()["leader"]] if os.environ.get("FAULT") == "election" else None
        if time.time() > self.due:
            give_up("the consoles were not ready in time")
        time.sleep(self.due - time.time())
        if leader:
            leader.kill()
        commands = [
            "revoke plain/revoked",
            f"token-key remove {self.fingerprint}",
            "withdraw withdrawn",
            "reschedule put-off --release-in 10h",
        ]
        running = [self.lab.start_on(None, f"{it} --fleet fleet", "bans.log") for it in commands]
        if any(it.wait() for it in running):
            give_up("a ban failed: " + Path("bans.log").read_text())
