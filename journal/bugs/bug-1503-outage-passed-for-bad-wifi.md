# Bug 1503: an outage passed for bad Wi-Fi

**Found by** a study of a provider's day. After all edges had been dead for 30 s, 10 of 12 wired homes said that their multicast was slow, and went to a relay just as the fleet was recovering.

**Cause.** Unicast has to beat the best that layers have lately brought. That best is forgotten after 15 s with no more than a trickle, and the time with no key counted as such. So the first glance after an outage became the best, and it saw only the lowest layer, which a console holds while unicast stands in. Unicast then won its trial easily.

**Options.** To start the 15 s afresh whenever no layer is held would also excuse a trickle that keeps tripping the circuit breaker, and that home should leave its layers. So the clock only stands still, and only while the console has no key or has given its channel up as silent.

**Left.** On real processes, none of the 12 homes now blames Wi-Fi. But their relay still sent 65 Mbit/s in its busiest 2 s, where it had sent 96. That is probably unicast standing in until the channels have started, as in the simulation.

**Test.** `a_wired_home_does_not_take_it_for_bad_wifi`. The worst of six homes took 25.5 s of its line by unicast after an outage of 30 s, and 11.7 s after one of 45 s. It now takes 2.2 and 2.3 s, while the channels start again. Outages of up to 20 s never showed the fault, as keys outlast their start.
