# Outlasting the archive's site

**The problem.** Six edges in three sites lost the site with the archive, and then one more edge restarted. Four of six ran, and nobody was served until the archive returned.
A restarted edge has no seat, three seats of six are no quorum to give it one, and a cold start needs the archive.

## What is safe

Take three edges: S runs on, L is lost with the archive, and R restarts. S and R can't tell that from this: L was only cut off, R came up on its side, the two started a group and confirmed a ban, and R was then restored from an old disk.
So with an odd number of voters, any rule that lets S and R go on can lose a confirmed ban. `no_ban_that_the_other_side_confirms_meanwhile_is_lost` plays just that.

With an even number, half of the voters meet every majority. If three of six have never stopped, no cold start has happened, and nothing was committed without one of them.

| Option | Verdict |
|---|---|
| Trust the restarted edge's disk | Loses the ban above |
| Go on if R is back sooner than a cold start could confirm anything | That allows about 4 s, which no reboot meets, and rests on S's clock not having stood still |
| Keep R's last group in a file in memory | It covers a crash and no reboot, and brings back the witnesses that [the archive replaced](history-in-an-archive.md) |
| Let a restarted edge stand in at an election, beside half of the seats | Safe only if every vote is cast after the stand-in was heard, or each half could elect a leader with a stand-in from the other. It needs new messages and a new proof |
| **Unseat one voter that is down, while the group still has its quorum** | Chosen. It is an ordinary change of seats, and three of five seats meet any four of six voters |

The group does so only while its archive fails, since a cold start mends the rest. It takes about 2 s from the site's loss, so a restart within that time still stops the fleet.

## Half is no majority

Three of five seats could serve by themselves, with only three of six edges running. But no ban could then be put in force, as that takes most voters' disks. So a leader still needs answers from most voters, seated or not, and none is elected without them.
The first design only withheld reads. Its leader would have kept `continue-without` from ever starting a group.

## On real edges

Six edges in network namespaces lost a site with the archive. The four that were left were then killed in turn, under a download at 20 Mbit/s.

| Down for | Mbit/s in each second from the kill |
|---|---|
| No time | 20, 20, 20 |
| No time | 0, 12, 20 |
| 1 s | 20, 16, 2, 20 |
| 6 s | 20, 16, 0, 0, 0, 0, 0, 4, 16, 18, 20 |

With an odd number, the operator's remedy is to move the archive, which `status` now suggests.
