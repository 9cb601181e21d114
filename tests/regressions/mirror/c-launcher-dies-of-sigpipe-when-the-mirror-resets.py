"""A launcher in C, which leaves SIGPIPE as it is, installs from nginx over HTTPS. One request's connection is reset,
by nginx's `return 444` with `reset_timedout_connection on`, and the next would be served.

Expected: the library reports the fault, tries again and finishes. CONTROL=1 has nginx answer 503 instead.
"""

from pathlib import Path

from harness import CONTROL, MB, ended, noise, say, verdict, wait_for
from harness.cases.mirror import Studio, is_same, log_of
from harness.folders import write

studio = Studio()
write("game-1", {"levels": noise(1, 20 * MB)})
studio.release("game-1")
fault = f"if (-f {studio.root}/faulty) {{ return {503 if CONTROL else 444}; }}"
studio.nginx(f"reset_timedout_connection on; location ~ /1$ {{ {fault} }}")
Path("faulty").touch()
launcher = studio.start_launcher("live", "game")
wait_for(lambda: any(it[:3] in ("444", "503") for it in Path("requests").read_text().splitlines()), 20, "the fault")
Path("faulty").unlink()
code = ended(launcher, 40)
say(log_of("game")[-400:])
verdict(code != 0 or not is_same("game-1", "game"), f"the launcher ended with {code}, where -13 is SIGPIPE")
