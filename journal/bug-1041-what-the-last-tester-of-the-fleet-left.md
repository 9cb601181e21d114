# Bugs 1041 and 1042: two finds of the fleet's tester that stay open

**Found by** the tester of the fixes to the fleet. No fix has been tried, and the causes were not proved. Each has a script in `tests/known-issues/history/`, which the README names.

| Bug | How it shows | Likely cause | New |
|---|---|---|---|
| 1041 | A removal waits for the archive, another edge dies, and the archive's return stops the fleet. | The change of voters goes on, though the new set has no majority up. | No |
| 1042 | A damaged `history-unconfirmed` loses its bans in silence, or blocks `continue-without`. | A line that does not open is taken for one that has been confirmed, and the file is read as text. | With [bug 1032](bug-1032-ban-lapses-with-its-voters.md) |
