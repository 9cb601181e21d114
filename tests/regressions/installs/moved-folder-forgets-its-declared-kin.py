"""A folder that was moved elsewhere can go back to the build that its own was published --from.

It has lost its record. With CONTROL=1 it keeps that.
"""

from harness import CONTROL, MB, bug, fine, noise, sh
from harness.folders import differences, get, install, publish, up


def body():
    old, new = {"game.bin": noise(1, MB)}, {"remade/all.pak": noise(2, MB)}
    publish("kestrel-41", old)
    publish("kestrel-42", new, "--from", "kestrel-41")
    install("kestrel-42", "game", new)
    sh("mkdir", "library")
    sh("mv", "game", "library")
    if not CONTROL:
        sh("rm", "-r", "library/game/.tidecast")
    code, words = get("kestrel-41", "library/game")
    if code or differences("library/game", old):
        bug(f"the rollback was refused: {words}")
    fine("it was rolled back")


up.start()
body()
