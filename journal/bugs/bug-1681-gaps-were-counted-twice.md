# On exFAT, a killed install no longer fitted

**Symptom.** An install that fitted a card was killed. The same command then said that the disk was full, and kept saying so. A tester found it.

**Cause.** With no holes, a write far into a file takes the room of all before it. Pieces are now staged in any order, and a piece that repeats is staged everywhere at once. The next run asked for room for every missing piece, though those in the gaps had theirs.

**Fix.** The budget counts nothing for a piece that lies inside its staged file, on a disk that has given the whole file its room. Kept pieces were already counted so by a sum, and now go by the same rule.

**Test.** `tests/regressions/installs/killed-install-fits-on-exfat.py`, which asked for 55 MB more before the fix.
