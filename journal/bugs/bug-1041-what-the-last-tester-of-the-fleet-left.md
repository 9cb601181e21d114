# Bugs 1041 and 1042: a removal that strands the fleet, and a damaged file of bans

**Found by** the tester of the fixes to the fleet. Each has a script in `tests/known-issues/history/`. Bug 1041 was [mended later](bug-1220-waiting-changes-of-voters.md), and the guess at its cause was wrong.

| Bug | How it shows | Likely cause | New |
|---|---|---|---|
| 1041 | A removal waits for the archive, another edge dies, and the archive's return stops the fleet. | The change of voters goes on, though the new set has no majority up. | No |
| 1042 | A damaged `history-unconfirmed` loses its bans in silence, or blocks `continue-without`. | A line that does not open is taken for one that has been confirmed, and the file is read as text. | With [bug 1032](bug-1032-ban-lapses-with-its-voters.md) |

Bug 1042 was mended afterwards. The file begins with a hash of its entries. `continue-without` refuses a damaged one and says what to do, and the next command that sees entries wait writes it afresh. That costs nothing. Its script failed before, and must now pass.
