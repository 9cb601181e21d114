# Bug 1861: edges of 0.6 ignored newer consoles' probes

**Found by** a tester of upgrades.

**How it showed.** In a fleet that was being upgraded, consoles whose edge stopped waited about 3 s, and then stayed on HTTPS.

**Cause.** Probes had grown by three bytes, and an edge of 0.6 answers only the exact old one. A console tried the old form only while it queued. Otherwise it found an edge that took TCP and left probes unanswered, which is how blocked UDP looks.

**Fix.** A longer probe now begins as a key pass of 0.6 does. Such an edge answers any pass that it can't open as a probe, so one datagram of the same length serves both versions. The alternation is gone, and with it a fault of its own: each short probe from a queue counted as another newcomer with no data.

**Test.** `tests/regressions/upgrades/consoles-of-a-stopped-edge-go-to-edges-of-0.6.py`. Its four consoles moved after 2.7 to 3.3 s, all into tunnels, and now move after 0.2 to 0.5 s.
