"""Two edges of five are cut off from the rest, but not from the operator, who then revokes twelve consoles, withdraws six
titles and puts off six more, each with a command of its own. Each should reach the fleet within the 5 s that promise 4
allows. A command used to wait for the first edge that it asked.
CONTROL=1 cuts none off.
"""

import time

from harness import CONTROL, background, give_up, sh, verdict
from harness.provider import Provider

lab = Provider().found(5)
commands = {f"thief-{n}": ["revoke"] for n in range(12)}
for n in range(6):
    commands |= {f"old-{n}": ["withdraw"], f"new-{n}": ["reschedule", "--release-in", "1d"]}
    for name in f"old-{n}", f"new-{n}":
        lab.title(name, 1000)
leader = lab.status()["leader"]
cut_off = [edge for edge in range(5) if edge != leader][:2]
if not CONTROL:
    ports = ", ".join(f"p-edge{edge}" for edge in cut_off)
    chain = f"type filter hook forward priority 0; iifname {{ {ports} }} drop; oifname {{ {ports} }} drop;"
    sh(f"nft 'table bridge cut {{ chain edges {{ {chain} }}; }}'")
began, took, names = time.time(), {}, list(commands)
for name in names:
    background([lab.program, *commands[name], "--fleet", "fleet", name], "commands.log")
# By then the two know that they are cut off, so they can't hold up the lists too.
time.sleep(3)
while len(took) < len(names) and time.time() - began < 60:
    titles = [name for name, it in lab.titles().items() if it["withdrawn"] or it["release_at"]]
    for name in lab.admin("revocations", quiet=True).out.split() + titles:
        took.setdefault(name, round(time.time() - began, 1))
    time.sleep(0.2)
if len(took) < len(names):
    give_up("a ban never came into force")
verdict(max(took.values()) > 5, f"seconds until each was listed: {sorted(took.values())}")
