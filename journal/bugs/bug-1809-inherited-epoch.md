# Bug 1809: a fleet used its clone's epoch number

This is open. Seed 9900087921 shows it, and was the only failure of the 100,000 from 9900000000. It also fails at b9b47a34.

**What happens.** A fleet of two is cloned while its leader is paused, and the clone goes on with epochs of its own. The leader wakes for 0.4 s and is paused for 11 s more. The other edge then wins an election, and within 50 ms the clone's first number is in use with another secret. The keys differ, so no nonce is reused.

**The likely cause,** which is read and not confirmed. In its moment awake the old leader proposed an epoch that was still some seconds off, and so needed no mark yet. The new leader commits that proposal when the epoch is already due. It withholds only the epochs that it makes itself.

**What to try.** A new leader would withhold any inherited epoch that was not known to be committed and is due within the time for a mark.
