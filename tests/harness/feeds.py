"""What the scripts about the feed share."""

import subprocess
from pathlib import Path


def map_text(links, rate="100Mbit"):
    text = "[[link]]\nname = 'pool'\nrate = '1Gbit'\nprefixes = ['10.0.0.0/8']\n"
    return text + "".join(f"[[link]]\nname = '{it}'\nparent = 'pool'\nrate = '{rate}'\n" for it in links)


def set_map(lab, *links, fleet="fleet"):
    Path("map.toml").write_text(map_text(links))
    lab.must(f"network set map.toml --fleet {fleet}", quiet=True)


def feed(lab, text, options="", fleet="fleet"):
    Path("lines").write_text(text)
    return lab.must(f"network feed lines {options} --fleet {fleet}")


def link_of(lab, address):
    return lab.admin(f"network find {address}", quiet=True).out.split()[0]


def stream(lab):
    log = open("stream.log", "a")
    command = [lab.program, "network", "feed", "--fleet", "fleet", "--changes", "-"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True, bufsize=1)
