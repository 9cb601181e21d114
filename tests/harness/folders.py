"""Builds and their installs, with a fleet of one edge from `tidecast up`. Call `up.start()` first."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness import background, need, noise, wait_for
from harness.commands import Commands


class Up(Commands):
    def start(self):
        """It also leaves a player's `token`."""
        log = Path("up.log")
        log.write_text("")
        self.process = background([self.program, "up", "--edges", "1", "--dir", "fleet"], log)
        wait_for(lambda: "The fleet is up" in log.read_text(), 60, "the fleet to start")
        Path("token").write_text(self.token("player-1"))

    def stop(self):
        self.process.send_signal(signal.SIGINT)
        self.process.wait()


up = Up()


def write(folder, tree):
    """A tree maps a path to bytes, to (bytes, mode), to a link's target, or to a folder's mode."""
    Path(folder).mkdir(parents=True, exist_ok=True)
    for name, what in tree.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(what, int):
            path.mkdir(exist_ok=True)
            path.chmod(what)
        elif isinstance(what, str):
            path.symlink_to(what)
        else:
            data, mode = what if isinstance(what, tuple) else (what, None)
            path.write_bytes(data)
            if mode is not None:
                path.chmod(mode)


def differences(folder, tree):
    """The paths of the tree whose bytes, target or kind the folder does not have."""

    def is_right(path, what):
        if isinstance(what, int):
            return path.is_dir()
        if isinstance(what, str):
            return path.is_symlink() and os.readlink(path) == what
        return path.is_file() and path.read_bytes() == (what[0] if isinstance(what, tuple) else what)

    wrong = []
    for name, what in tree.items():
        try:
            if not is_right(Path(folder, name), what):
                wrong.append(name)
        except OSError:
            wrong.append(name)
    return wrong


def small_game(version):
    """Writes it to a folder of that name. Its engine is the same in each version, and its data and version differ."""
    levels = noise("levels", 300_000) + noise(version, 20_000)
    write(version, {"bin/engine": noise("engine", 600_000), "data/levels.pak": levels, "version.txt": version.encode()})
    return version


def publish(name, tree, *options):
    write("source", tree)
    Path("spool").mkdir(exist_ok=True)
    up.admin("publish", "source", "--name", name, "--spool", "spool", *options, quiet=True)
    shutil.rmtree("source")


def start_get(name, folder, *options, before=()):
    player = "--profile", "fleet/console.toml", "--token-file", "token"
    command = [*before, up.program, "get", name, "-o", folder, *player, *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def end(process, limit=100):
    """Returns the exit status and the last words."""
    try:
        out = process.communicate(timeout=limit)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        out = process.communicate()[0] + f"\nIt had not ended after {limit} s."
    return process.returncode, " ".join(" ".join(out.strip().splitlines()[-4:]).split())[-330:]


def get(name, folder, *options, **how):
    code, words = end(start_get(name, folder, *options, **how))
    print(f"get {name} -o {folder} {' '.join(options)}: exit {code}: {words}")
    return code, words


def install(name, folder, tree, *options, **how):
    code, words = get(name, folder, *options, **how)
    need(code == 0 and not differences(folder, tree), f"{name} was not installed: {words}")
