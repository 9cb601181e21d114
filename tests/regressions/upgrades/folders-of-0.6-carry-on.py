"""Version 0.6 publishes two games and installs them. The fleet and the consoles are then upgraded.

Expected: players of a branch go on with no step of their own, in both directions and from a half-done update.
No folder is given up to the other game. An old build comes out the same again, and 0.6 installs a new one.
"""

import itertools
import json
import os
import subprocess
from pathlib import Path

from harness import MB, PROGRAM, need, noise, sh, until, verdict
from harness.commands import Commands, last_line
from harness.folders import differences, up, write

OLD = Commands(os.environ["TIDECAST_0_6"])
ENGINE = noise("engine", 2 * MB)


def build(name):
    return {"engine": ENGINE, "main.pak": name.encode() + noise(name.split("-")[0], MB), f"only-{name}": b"1"}


def body():
    wrong = []

    def publish(name, options=""):
        write(name, build(name))
        return json.loads(up.admin(f"publish {name} --name {name} --json {options}", quiet=True).out)

    def getting(name, folder):
        return f"get --profile fleet/console.toml --token-file {folder}.token {name} -o {folder} --unicast-only"

    def expect(name, folder, holds, options="", refusal=None, console=up):
        done = console.run(f"{getting(name, folder)} {options}")
        is_exact = {it.name for it in Path(folder).iterdir()} - {".tidecast"} == set(build(holds))
        is_as_expected = refusal in done.text if refusal else done.code == 0
        if differences(folder, build(holds)) or not is_exact or not is_as_expected:
            wrong.append(f"get {name} -o {folder} {options} should leave {holds}: {last_line(done)}")

    def install(name, folder, *titles):
        Path(f"{folder}.token").write_text(up.token(f"{folder} " + " ".join(f"--title {it}" for it in titles)))
        up.must(getting(name, folder))

    up.program = OLD.program
    up.start()
    first = publish("kestrel-1.0")
    publish("hawk-1.0")
    up.admin("branch set live kestrel-1.0")
    for folder in "behind", "asleep", "early":
        install("live", folder, "live")
    install("kestrel-1.0", "by-name")
    install("kestrel-1.0", "vouched")
    install("hawk-1.0", "other")
    publish("kestrel-1.1")
    up.admin("branch set live kestrel-1.1")
    for nth in itertools.count(1):
        sh("rm -rf killed; for end in '' .tidecast .token; do cp -a asleep$end killed$end; done")
        kill = f"strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when={nth}"
        assert subprocess.run(
            f"{kill} {OLD.program} {getting('live', 'killed')}".split(), capture_output=True
        ).returncode
        if not Path("killed/main.pak").exists():
            break
    assert Path("killed/.tidecast/journal").exists()
    publish("kestrel-bad")
    up.admin("branch set live kestrel-bad")
    install("live", "unlucky", "live")
    up.admin("branch back live")
    up.admin("withdraw kestrel-bad")

    # This console is upgraded before the edges are.
    expect("live", "early", "kestrel-1.1", console=Commands())
    expect("live", "other", "hawk-1.0", refusal="--replace", console=Commands())
    for name in "hawk-1.0", "kestrel-1.0":
        up.admin(f"branch set qa {name}")

    up.stop()
    up.program = PROGRAM
    up.start()

    # No build has a product yet, so only the branch links them.
    for folder in "behind", "unlucky", "killed":
        expect("live", folder, "kestrel-1.1")
    expect("live", "other", "hawk-1.0", refusal="--replace")
    expect("kestrel-1.1", "by-name", "kestrel-1.0", refusal="set-product")

    publish("kestrel-2.0", "--product kestrel --hold")
    # A launcher's word counts for the build that it has asked for, and for no other that the folder holds.
    expect("kestrel-1.1", "vouched", "kestrel-1.0", "--product kestrel", refusal="set-product")
    for name in "kestrel-1.0", "kestrel-1.1":
        expect(name, "vouched", name, "--product kestrel")
    up.admin("branch set live kestrel-2.0")
    # A branch that has named both games says nothing of what the other branches name.
    up.admin("branch set qa kestrel-2.0")
    up.admin("withdraw kestrel-1.0")
    for folder in "behind", "asleep":
        expect("live", folder, "kestrel-2.0")
    install("live", "fresh", "live")
    expect("live", "other", "hawk-1.0", refusal="set-product")
    up.admin("branch remove qa")
    need(until(lambda: not up.run("set-product --fleet fleet hawk hawk-1.0").code, 20), "no product was given")
    expect("live", "other", "hawk-1.0", "--product kestrel", refusal="no version of this build")
    if [it["build"] for it in publish("hawk-2.0", "--product hawk")["patches"]] != ["hawk-1.0"]:
        wrong.append("the first new build has no patch from the one that was given its product")
    expect("hawk-2.0", "other", "hawk-2.0")
    expect("hawk-1.0", "other", "hawk-1.0")

    Path("stays.token").write_text(up.token("stays"))
    expect("live", "stays", "kestrel-2.0", console=OLD)
    up.admin("branch back live")
    for folder in "fresh", "asleep", "stays":
        expect("live", folder, "kestrel-1.1")

    up.admin("set-product kestrel live")
    expect("kestrel-2.0", "by-name", "kestrel-2.0")
    again = publish("kestrel-1.0", "--product kestrel")
    if again["title"]["object"] != first["title"]["object"]:
        wrong.append("the old build came out differently")
    expect("kestrel-1.0", "stays", "kestrel-1.0")
    left = [it.name for it in Path().glob("*.tidecast")]
    wrong += [f"{left} are still beside their folders"] * bool(left)
    verdict(wrong, "\n".join(wrong) or "every folder carried on")


body()
