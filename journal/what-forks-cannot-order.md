# What forked histories and clones can't know

Three known wrong answers were looked at again for 0.8. These are the reasons why no fix exists.

## A ban and a grant on two sides of a fork, with no clock to trust

A ban is in a history that lost its slots, and an `unrevoke` of the same console is in the one that won. The later command should stand. No message passed between the two histories after the fork, so only the wall clocks
connect them. If those disagree or were set back, take two runs that differ only in which command came first, with clocks that read the same. Every disk then has the same bytes in both, and any rule is wrong in one.

A counter in the operator's folder would order the commands of one folder, but not those of two admins, nor of a folder that was restored too. Letting the ban always win was tried with bug 1400, and undid confirmed grants.
Commands and histories of 0.6 stored no time at all, and nothing can supply one afterwards.

One part of this can be mended, and is still open. An entry has one time for all its grants, so an old grant lets a returning ban undo a new one in the same entry. We had the leader put grants in one entry only if their commands began
within 2 s of each other, and a directed test in the simulation passed with that. But it changes the entries of existing seeds. The search in `a_founder_that_asks_only_the_edges_of_its_history_loses_a_change` then found no seed in
four minutes, so the change was left out until that check has a case of its own.

## A clone whose archive is slow

A clone of the whole fleet, on a network of its own, shares nothing with the real fleet but the archive. Until the archive answers, the clone sees just what the real fleet sees when its archive is slow or down, and the fleet
promises to go on serving then. So a clone can't stop sooner without stopping every fleet in an outage of its archive. A ban's command can't wait for the clone either, since it does not know that one exists, or how slow its line is.
The only other sign is the hypervisor's word that a machine was loaded from a snapshot, and an edge already stops on that.

## A change of the feed whose every copy is lost

The feed promises to need no archive, so an update exists only on the edges' disks. It now outlasts the loss of all but one of those that have it (bug 2203). If the last goes too, `status` says so, and the feed must be sent again.
