# When a fleet must not serve

## The problem

[Restoring](restoring.md) held a fleet by two signs of a copied file: its inode, and a counter in a file's name. At 02b85f4, five kinds of loss gave neither sign or were not counted,
and each served a revoked console, a withdrawn title and an embargoed one: snapshots of the volumes, `rsync --inplace --delete`, a backup of 0.1, two lost disks beside a stale one,
and two copies beside two stale edges.

## Options

| Option | Why or why not |
|---|---|
| More signs | A snapshot puts every sign back |
| Keep the signs beside a rule of time | Catches a fresh copy made with `cp` without the record. But it is two mechanisms, and the manual would again have to list which tools are caught |
| Hold after every restart of a majority | Catches everything, and makes each power cut a call to the operator |
| Consoles report the newest epoch that they have seen | Any console could then stop the fleet |
| The time of the log's last write, and the record | Kept |

`restoring.md` turned the last down because a long power cut needs a person, and a fresh backup is missed. The first is still so. The second was a loss beside 0.2, which [witnesses](#witnesses) have made good.
15 minutes is a judgement, and not measured.

## One rule

A confirmed change was on a majority. So the leader holds the fleet if the members that can't vouch for their disks are a majority, whether they are absent, empty or long down.

- **A running edge is no exception.** The first plan let one edge that ran throughout speak for two lost disks. But if it was cut off before they died, it sees just what it sees when they die
  together, and has missed whatever they confirmed.
- **It is checked once in each term**, and not before the first epoch after an outage as it was. A majority that comes back in 2 s finds the old epoch still good, and was never checked.
- **An empty disk needs no flag.** It has another ID than the member that it replaces, so the leader only has to judge before it changes the members.
- **An old log keeps its old time until it has caught up**, or two restarts would clear it.
- **Logs of 0.1 and 0.2 go by their file's time.** Holding after every conversion is safer for a backup made with plain `cp`, but would stop every upgrade.

The record now holds the fleet too, where it only warned. A contradicted edge uses the same command with its own marks, so one that has lost only key epochs holds nothing. It had often
missed that it was contradicted, because raft counts the committed index up again after a restart, and that overwrote the evidence.

## Witnesses

With time and the record alone, copies under 15 minutes old on most edges served until some command checked its record. So did virtual machines that were rolled back with
their memory. The cases hid this, because they poll `status`, which holds the fleet before they try a download.

No rule that reads only the rolled-back state can do better, since that state is exactly what a power cut at the time of the copy would have left. Something that the rollback did not
reach must know of a later change. The marks that the record uses already say which changes a log has, so the rule stays one: whoever shows a mark that the log lacks holds the fleet.

| Witness | Verdict |
|---|---|
| The log file's inode, birth time or ctime | Signs of one way of copying again. ctime also moves with `chown`, and with a commit that a power cut interrupts |
| A file in `/run` | Lost at a reboot, and a restore often has one |
| A file outside `data_dir` | Kept. It catches any rollback of `data_dir`, at any age and by any tool, before the edge serves, and it can't hold a fleet that lost nothing. The edge's own folder is read-only under systemd, so the unit names `/var/cache` |
| Consoles show the newest log index that they have seen | Any console could stop the fleet. And a rolled-back log uses its indexes again |
| Consoles show a mark that the fleet has signed | Kept. It is the only witness that survives a rollback of whole machines and that speaks unasked. It costs one message of about 35 bytes for each console and change |
| Relays | They are witnesses only while they fill, as consoles. Their own connection could carry a receipt too, which would cover a fleet with no download under way |
| A running edge treats a jump of its clock as an outage | Not built. Edges see their jumps at different times, and each vouches again within 5 s, so a majority would seldom be in doubt together |

The key that signs receipts is in the log, since a rolled-back fleet must have it. Ending a hold replaces it. Otherwise a console could keep receipts for changes that the operator
has given up, and hold the fleet once with each.

What is left is a rollback of whole machines, by under 15 minutes or with their memory. The fleet then serves until the first console with a receipt connects, or until `status`.

Logs of 0.1 and 0.2 have no time but their file's, which a plain `cp` sets to the present. Such a copy was written in the second that it was created, and no real log was, so it now counts as old.
Holding after every conversion was weighed again, and would still stop every upgrade. A plain `cp` over the old file, before 0.3 has ever run there, is left to the record.

## What a restore keeps

| Protection | How it was lost | Now |
|---|---|---|
| A release time | Publishing again set it to none | It stays unless the command gives another |
| A lost title's bytes and time | Only `restore`'s output had them | `restore` binds the name in the log. A check of the record in `publish` would have bound one admin only |
| An interrupted `revoke` | It was recorded after its 10 s wait | It is recorded before the wait, and an intent is written before the call |
| A revoked admin | The list was in `data_dir` | It is also at the end of `edge.pem`, and a held fleet obeys other admins only once it has heard from `admin` |

An intent has no mark, so it can't be told from a lost change, and must not hold the fleet. Nor does `status` finish it, which would be an old command undoing a newer one. Only `restore` does.

Asking for a newly signed list before `--resume` would shut out an old certificate of `admin` too. It was set aside, as every long power cut would need the authority's key from its safe.

## Epoch numbers

With coded channels, rows and TESLA keys follow from an epoch's number. A restored fleet went back from 11 to 4, so it replayed rows that consoles had, under keys that were public,
and 2 of 80 consoles in `blackout` never finished. After any gap, the number now jumps to the seconds since 2026. Tens of seconds were suggested first, to match the epochs' own pace.
But each restart skips the epochs that were committed ahead, so the lost history could have run ahead of that count. Jumping only when the fleet is held would miss a young snapshot.

## Tests that were replaced

`a_fleet_is_held_once_restored_disks_are_a_majority` and the unit test of the signs gave way to `tests/holds.rs`. In `backups.rs`, a fleet that is founded again, or has lost a recorded change,
must now be held where it had to warn. The lab starts an `old` disk with a `max_outage` of 0, since no run lasts 15 minutes.
