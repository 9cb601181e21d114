"""Consoles that download again and again, and what the fleet says of them."""

import json
import os
import subprocess
import threading
import time

from harness import need, until

SIZE = 200_000


class Crowd:
    """Consoles that each download the title `game` until the block ends. They run the programs in turn."""

    def __init__(self, programs, consoles=16):
        self.is_over, self.finished = threading.Event(), []
        self.threads = [
            threading.Thread(target=self.download, args=(programs[n % len(programs)], n)) for n in range(consoles)
        ]

    def download(self, program, number):
        copy = f"copy-{number}"
        words = "get", "--fleet", "fleet", "--unicast-only", "--max-rate", "2Mbit", "game", "-o", copy
        while not self.is_over.is_set():
            if subprocess.run([program, *words], capture_output=True).returncode == 0:
                self.finished.append(number)
                os.unlink(copy)

    def __enter__(self):
        for thread in self.threads:
            thread.start()
            time.sleep(0.05)
        need(until(lambda: len(self.finished) >= len(self.threads), 60), "nothing is downloaded")
        return self

    def __exit__(self, *_):
        self.is_over.set()
        for thread in self.threads:
            thread.join()


def cut_off(host, others):
    drops = f"ip saddr {host} ip daddr {others} drop\nip saddr {others} ip daddr {host} drop"
    rules = f"table ip cut {{\nchain inputs {{\ntype filter hook input priority 0;\n{drops}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def start_fleet(lab, edges):
    lab.init(edges)
    lab.bring_up(*range(edges))
    lab.publish("game", size=SIZE)
    need(until(lambda: len(lab.status()["titles"][0]["held_by"]) == edges, 30), "a copy is missing")


def counts(lab):
    """The finished downloads by the title's count, by its histogram, and by the backbone's count."""
    status = json.loads(lab.run("status", "--fleet", "fleet", "--links", "--json", quiet=True).out)
    title = status["titles"][0]
    timed = sum(title.get("crowd", {}).get("seconds_taken", {}).get("buckets", {}).values())
    return title["completed"], timed, sum(link["completed"] for link in status["links"])


def miscount(lab, downloads, least_share_of_bytes=0.99):
    """What is wrong with the fleet's counts of so many downloads, if anything is."""
    if not until(lambda: counts(lab) == (downloads,) * 3, 15):
        return f"{downloads} downloads finished, and status counts {counts(lab)}"
    received = sum(lab.status()["titles"][0]["crowd"]["delivered_bytes"].values())
    if not least_share_of_bytes < received / (downloads * SIZE) < 1.03:
        return f"{downloads} downloads of {SIZE} bytes finished, and status counts {received} bytes"
    return None
