# Bug 1743: an upload to edges of 0.6 was refused in words that nobody could act on

**What happened.** A studio's new `publish` failed with "it has no proof that you have the file", if no edge had been upgraded.

**Cause.** An edge of 0.6 wants a claim with each hold, which [studios' copies](../keeping-studios-apart.md) have replaced. Only an upgraded edge said what to do.

**Fix.** The publisher knows that refusal, whose words can no longer change, and says that the edges need an upgrade. A studio is not told an edge's version, so it has nothing else to go by.

**Test.** `studios-of-0-6-keep-their-names-and-titles.py`.
