# Bug 481: a home that caps multicast can lose its unicast for a while

Seed 9500127 of the simulation's `hostile` found it. It broke none of the five promises.

**How it shows.** A download took 40 s and not 23. The hostile members had forged nothing, and only changed the console's luck. With none of them, 1 of 180 such homes took over 30 s. So did 4 of 90 that lose 1% of their packets, and 12 of 90 that lose 3%.

**Cause.** The title has one layer, of which the home passes under a tenth. The console keeps that layer, and fills its line by unicast. To the circuit breaker that is a collapse, except that the edge still answers.
So one ping that is lost or late trips it, and unicast stops. Rate control then finds that unicast has brought little, and does not try it again for 15 s.

In seed 9600186 the title has several layers, and the breaker trips while the console holds more than the cap passes. Its two runs with a trip took 9 s longer than the one without.

**Fix.** The breaker must trip that fast on a link that really has collapsed, as [bug 382](bug-382-collapsed-links.md) shows. So a console that gets under 15% of its layers now [leaves them all](../leaving-multicast.md) for unicast, and the breaker has nothing to judge.

**Test.** `a_home_that_caps_multicast_under_one_layer_keeps_its_unicast`: none of 100 such homes takes over 32 s.
