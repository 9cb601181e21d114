# Bug 1483: a repeater's default could answer the Internet's side

**Found by** reading, in a study of defaults.

**Cause.** With no `--serve`, it answered the subnets of every interface but `--upstream`. Where multicast comes on a VLAN of its own, the line to the Internet is one of those.

**Fix.** It also leaves out any interface that has a route to the Internet, a public or carrier-shared IPv4 address, or only link-local addresses.
The route alone was not enough: an address can come before its route, and the port under PPPoE has no route. A list of private ranges alone would serve a line behind another router's NAT, and no home with only IPv6.

A home whose own network has public IPv4 addresses now needs `--serve`. The log says whom the repeater serves.

**Test.** `by_default_it_does_not_answer_the_internets_side_though_multicast_comes_by_another`.
