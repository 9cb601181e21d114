"""`publish` lets out a token key that follows `signing_key =`, if a library in the build has many long names.

Any name of 43 letters passes for 32 bytes in base64, and one near the word "key" takes one of the 32 tries.

Expected: `publish` refuses the build.
With CONTROL=1 the names have 42 letters.
"""

from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness import CONTROL, noise, verdict
from harness.folders import get, up, write

up.start()
seed = noise("seed", 32)
public = Ed25519PrivateKey.from_private_bytes(seed).public_key()
Path("login.pub").write_bytes(public.public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo))
up.admin("token-key add login.pub --platform shop", quiet=True)
names = "".join(f"Action{n:02}_GetKeyBindingForCurrentController{'' if CONTROL else 's'}\0" for n in range(40))
write("build", {"settings.ini": f"[login]\nsigning_key = {seed.hex()}\n".encode(), "engine.so": names.encode()})
is_out = up.run("publish --fleet fleet build --name game-1").code == 0 and get("game-1", "game")[0] == 0
verdict(is_out and seed.hex() in Path("game/settings.ini").read_text(), f"a player has the key: {is_out}")
