# Bug 1507: groups were joined on the interface with the address, and not on the route's

**Found by** a test made from other programs' field reports. An unplugged adapter had the same address as the working one. The whole title came by unicast, and `get` blamed the provider.

**Cause.** The console asked which address it would send from, and took the first interface that had it. Linux ties no address to a route's way out.

**Fix.** It takes the interface from the kernel's route, as it already took the router. The route to an edge on the same machine names the loopback, where that edge's channels don't appear. There the address still decides.

**Test.** `groups_are_joined_on_the_routes_interface_though_another_has_its_address`.
