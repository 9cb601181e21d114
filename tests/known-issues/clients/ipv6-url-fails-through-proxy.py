#!/usr/bin/env python3
"""`publish` obeys HTTPS_PROXY (docs/operators/titles.md), here for a URL whose host is an IPv6 address.

Expected: it is published, as curl fetches it through the same proxy. Got: the advice to use a host name.
CONTROL=1: the same URL with no proxy.
"""

import clients_lib as lib
import proxy_lib as proxy

proxy.start()
URL, PROXY = "https://[2001:db8::99]:8443/dlc.bin", "http://127.0.0.1:3128"
proxy.check_with_curl(URL, PROXY)
done = proxy.publish(URL, "dlc", None if lib.CONTROL else PROXY)
lib.verdict(done.returncode != 0, f"Exit {done.returncode}: {done.stderr.splitlines()[-1:]}")
