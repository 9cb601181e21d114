"""`publish` obeys HTTPS_PROXY (docs/operators/titles.md), here for a URL whose host is an IPv6 address.

Expected: the URL is published through the proxy, also after a redirection to it and from it, and with a TMPDIR
that is too long for the path of a socket.
"""

import os

from harness import proxy, verdict

proxy.start()
URL, PROXY = "https://[2001:db8::99]:8443/dlc.bin", "http://127.0.0.1:3128"
proxy.check_with_curl(URL, PROXY)
V4, V6 = "192.0.2.99:8443", "[2001:db8::99]:8443"
for nth, hosts in enumerate([[V6], [V4, V6], [V6, V6, V4]]):
    done = proxy.publish("/to/".join(f"https://{host}" for host in hosts) + "/dlc.bin", f"dlc-{nth}", PROXY)
    if done.returncode != 0 or proxy.TUNNELS[: len(hosts)] != hosts or set(proxy.CALLERS) != {"127.0.0.1"}:
        verdict(True, f"Exit {done.returncode} through {proxy.TUNNELS}: {done.stderr.splitlines()[-1:]}")
done = proxy.publish(URL, "by-tls", "https://127.0.0.1:8443")
if done.returncode != 0 or V6 not in proxy.TUNNELS:
    verdict(True, f"Exit {done.returncode} through an https:// proxy: {done.stderr.splitlines()[-1:]}")
os.environ["TMPDIR"] = os.path.abspath("long" * 30)
os.mkdir(os.environ["TMPDIR"])
done = proxy.publish(URL, "long-tmpdir", PROXY)
if done.returncode != 0:
    verdict(True, f"Exit {done.returncode} with a long TMPDIR: {done.stderr.splitlines()[-1:]}")
done = proxy.publish(URL, "never", "http://127.0.0.1:9")
verdict(done.returncode == 0 or "tunnel" not in done.stderr, f"With no proxy there: {done.stderr.splitlines()[-1:]}")
