"""A login service whose key has a grace."""

import time
from pathlib import Path

import jwt
from known_lib import sh


def trust(fleet):
    """Returns a function that signs a token for a subject, which lasts so many seconds."""
    sh("openssl genpkey -algorithm ed25519 -out login.key && openssl pkey -in login.key -pubout -out login.pub")
    fleet.must("token-key add login.pub --platform red --grace 1d")

    def sign(subject, seconds):
        claims = {"sub": subject, "aud": "tidecast", "exp": int(time.time() + seconds)}
        return jwt.encode(claims, Path("login.key").read_text(), algorithm="EdDSA")

    return sign
