# Bug 301: A crowd that dialled a busy relay starved its consoles

Found when [a crowd that loses its relay](../relays.md#a-crowd-that-loses-its-relay) was measured. It was part of bug 87.

**How it showed.** A relay with about a tenth of a core sent 20 consoles 190 Mbit/s by QUIC. When 12,000 stand-ins dialled it, that fell to 92 to 149 Mbit/s for all of the 12 s that were watched, and the edge sent 52 MB.

**Cause.** A thread began 2,000 handshakes a second whether or not it had the time.

**Fix.** A thread whose lateness costs its consoles 60 ms in a quarter of a second begins only 50 a second, until it has kept up for a second.
In one run, with no delay on the lines, the relay then fell to 103 Mbit/s for one second, was back at 197 two seconds later, and the edge sent no blocks.

**On the way.** Scaling a handshake's cost by the last run's lateness did little, and the edge still sent 37 MB.

**With real consoles.** Crowds of 1,000 and 1,500 were tried on five busy cores, by killing their relay. That showed nothing either way: the edge was already sending about as much as the 20 consoles took before the crowd dialled.
So the fix has been seen to work only against stand-ins.

**Cost.** More of the crowd goes to the next relay or to the edges. HTTPS keeps its fixed limit, and was not tried on a starved core.

**Test.** `a_relay_that_is_late_for_its_own_consoles_spends_less_time_on_a_crowd` fails without the fix.
