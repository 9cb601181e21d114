# Bug 2333: brief downloads left a link's multicast at zero

**Found by** a tester. Homes took a hotfix of 15 MB one after another, at a mean of 67 Mbit/s, and MULTICAST stayed at 0.

**Cause.** The figure is the rate of the layers that consoles have reported holding, and these ended before they had reported any.

**Fix.** A download of under 4 s is shown on its links after it has ended, at its mean rate, for as long as it took. The same case now shows a mean of 69 Mbit/s.

We did not count a newcomer at the layers that are open to it. A slow home, or one that gets no multicast, would have put a peak into the report that never crossed the link.

**What is left.** Brief downloads of different titles at one time show as the fastest of them.

**Test.** `operator/short-downloads-leave-a-links-multicast-at-zero.py`.
