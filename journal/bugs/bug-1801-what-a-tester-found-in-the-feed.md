# Bugs 1801 to 1807: what a tester found in the feed and the map

A tester who had written none of it read the code for two ordinary things done together. Two runs of random faults had found nothing. Each find has a script under `tests/regressions`.

| Bug | What happened | Cause | Fix |
|---|---|---|---|
| 1801 | A paused leader undid a newer whole feed when it went on | It numbered its change by the time after its pause | It reads the time first, and an update counts as stored only where that very version is |
| 1802 | After two disks of three were lost, one change erased the third's feed | Versions were ordered by time alone | They are ordered first by the whole feed that they come from |
| 1803 | Replacing each disk in turn, as the manual says, lost a large feed | `status --wait` and `drain` counted only titles | Both count the feed |
| 1804 | A stream dropped a good line in an outage | It took a failed question about the map for "no such link" | It asks until it has an answer |
| 1805 | A stream never reached a fleet whose edges had all been replaced | It learnt of edges only after a failure | It learns of them with each update, and from its folder |
| 1806 | `--changes` failed on UTF-16, and one long line ended it | It read lines in a way of its own | It decodes as a whole feed does, and a long line is one more bad line |
| 1807 | After a restore, lowering any rate kept a dropped relay in | Any later map counted as a grant to every relay | A relay is spared only by a later map that adds or alters that relay |

For 1802 we also weighed ordering feeds by how many changes they have. That saves a feed that was only ever changed, but lets a leader with several unconfirmed changes undo a confirmed one. So a feed whose edges lose most of their disks must be sent again, as its changes were only ever on most of them.

With 1807, an operator who wants the relay back after a restore must set the map once more after the ban has returned. A file that merely still has the relay can't say which was meant, and the ban is the safe reading.
