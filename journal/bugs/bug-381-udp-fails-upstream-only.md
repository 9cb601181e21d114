# Bug 381: homes whose UDP failed only on the way up went without data for a minute

The tester of clients saw it once. It repeats on the real programs when an edge stops getting UDP from 48 consoles. They were refused every few seconds, so promise 3 held, but their next blocks came after 29 to 59 s.

**Cause.** There were two.

- The edge took the silence for an overload and held the crowd off. A console that holds off looks for no tunnel, until the rule for paths that drop large packets does after 20 to 40 s.
- When a connection moves into a tunnel, QUIC tests the path that it has left with a full-sized packet. The console took that packet as proof that UDP works, and closed the tunnel. 47 of the 48 had to open another.

**Fix.** A console that is held off, and has had nothing acknowledged for 10 s, opens its tunnel after 10 to 20 s without data. A packet by UDP closes a tunnel only once UDP has had a trial.
The blocks now come after 13 to 24 s.

**Cost.** An edge that really hears nothing for so long gets a TCP connect every 4 s from its consoles on unicast, 10 to 20 s sooner than before. A tunnel that was not needed stays for 5 s.

**Test.** `a_crowd_that_is_held_off_because_its_udp_fails_upstream_goes_on_in_tunnels`, which failed before.
