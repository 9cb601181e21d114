# Bug 779: a running download hung after a restore that made epoch numbers fall

**Found by** reading what [bug 757](bug-757-epochs-after-a-restore.md) had left: its fix needs the edges' clocks.

**How it showed.** The console stayed on its channel and used none of it.

**Cause.** It kept the four highest keys and anchors, and took lower packet numbers for copies.

**Fix.** A key shows that the fleet counts again if it has a held key's number with another secret, or a lower number and no earlier start. The channel then forgets its keys, anchors and packet numbers, and stays joined.

**Cost.** The packets that were waiting to be authenticated are dropped. Under numbers that are used twice, a forger who has recorded the first use can spoil generations, which fail their proofs.

**Test.** `download-hangs-when-epoch-numbers-fall.py`, which fails without the fix.
