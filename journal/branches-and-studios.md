# Branches, preloads and studios

In 0.4 a name could not move, so each studio ran a catalogue of its own, and each beta build needed new tokens. A preload was home-made. A studio's CI had to be a full admin, and with its folder
one could list, release and withdraw another studio's embargoed title. The options below were weighed on paper, and only the chosen ones were built.

## A branch is an alias at the edge

A branch could have been a new message, with a record for the console to read. As an alias it needs no change to the protocol, and a console that waits for a first release uses the code that already waits for a title.
A session keeps the title that it began with. A move at a set time is stored with its time, so it needs no leader at that moment.

Only a build can be on a branch, because the gateway relies on a file's name never changing its bytes. A token for a branch covers the branch's earlier builds, since an update may go through their patches.
A rollback drops the later builds from that list.

At first the command set the branch, and then rescheduled the build's titles with an edit each. That order kept a refused move from releasing anything, but a command that was killed while it called a move off left the build
scheduled, and a second run no longer knew which build that was. Now the leader works out the new times when it judges the move, and they are stored in the same edit. Only a time that is put off takes effect before the archive confirms it, as with `reschedule`.

We weighed two other mends. Rescheduling first when calling off would still have raced with a move of a second branch to the same build. Working the times out whenever an entry is applied would have made the rule part of the stored format.

## A preload's key is in its index

The key could have gone in the branch's record. Then the log, its archive and a new message would all carry it, and a preload would need a branch. The index is already a title with a release time, so the
key goes there, and the fleet learns one rule: no relay gets an index that has a preview.

The key is derived from the hash of the plain title, so that a publish which is run again makes the same titles. Someone who can guess a title's every byte can confirm the guess, as they could from the build's hash.

An index repeats the patches of earlier builds, but not those with keys. A build may be out on a beta branch while the live branch still waits for it, and a hotfix for the live branch would then have given its key away.
The price is that an install which is more than three builds old can't go through a preload's patch.

A preload also matters for the crowd. A console that waits for a held build waits on its index, and opens a second connection for the patch at the release. That has not been measured at scale.

## A publisher downloads with a pass

CI must test a build before its release, and `publish` needs the earlier builds. An admin call that reads blocks would have needed a second download stack. A token key in the studio's folder would outlast its certificate.
A pass is a token that an edge makes for the certificate's prefix, so CI runs the players' own code. It lasts 150 s, and so outlasts a revoked certificate by that much at most.

At first a pass was keyed by the incarnation of a title that it named. Incarnations never change and are on every edge's disk, so a stolen disk made passes for every later title, even once its edge was revoked. The asked title's own incarnation would still have opened the builds that were held at the theft.
Now the key comes from an epoch's secret, which is only in memory, and an edge cuts a pass's time to 150 s whatever it says. Edges keep four epochs, so a connection that starts over 20 s after the pass was made may be told that it has expired, and the command then fetches another.

## What a hash would give away

Edges store an object once, and `publish` sends nothing if they have it. So a studio that knew the hash of another's embargoed title could have listed it under its own name. An edge now refuses a studio an object that only others' names have,
and one that it has no whole copy of. That left the time between another's upload and its listing, in which the hash was still enough.

| Option | Why not, or why |
|---|---|
| Edges remember who uploaded an object | They fill from each other and restart, so that needs a new stored record. A studio could also send the one block that it knows, and be an uploader |
| A studio always uploads every byte | A publish that is cut short could not resume |
| It proves that it has a few blocks | Most blocks of an update are public already |
| It sends a hash of all the bytes, keyed by the title's name | Chosen. It stores nothing, and the object's own hash tree tells nothing of it |

The proof travels with the hold, which already reports progress and returns after an edge restarts. In the call that lists the title, a large object would have outlasted the 30 s that a call has.
It costs a studio's machine and each edge one more read of the object, on one core. We have not timed that.

That still let a studio learn whether the edges had an object, from its hash alone: the refusal, a hold's progress and the answer to `Keep` all differed. Hiding a copy's progress until the proof is judged would have made a large publish look stalled, and one that
was cut short start again. So a hold now brings the object's last block with its proof, which an edge checks against the hash without looking at its store. The other calls need such a hold. Nobody has a proven block without having the file, or having
downloaded from the fleet. One who has the file can still tell that the edges have it, since they store it once. To hide that, each studio would need a store of its own.

## A move that is called off

A later release time takes effect before the archive confirms it, but the branch's own change waited. So with the archive down, the branch still moved at its time, to a build that was held again. Now a move is also put off or called off at once, and never brought forward.
That holds for a move to a released build too, which changes no release time, and so was still made after the studio had called it off.

## Keys in a build

`publish` refused only the folder that it took its keys from, so a copy of that folder went to every player.

| Option | Why not, or why |
|---|---|
| Refuse by a file's name | A renamed key passes, and a game's own `admin.key` does not |
| Refuse every private key | Games ship them, as in Python's test suite or for a local server |
| Compare with the publisher's own folder | A studio's folder knows nothing of an admin's, a relay's or another studio's key. Kept for keys from before 0.5, with the certificates that the build holds |
| A comment in each key file | It is lost when a key is converted or pasted |
| The last 6 of a key's 32 bytes are a checksum of the rest | Chosen. It needs no list and no new format, and leaves 208 random bits |

A login service's key is not made by Tidecast, and a studio may not list the fleet's token keys. So `publish` signs a fixed text with each other key that it finds, and an edge says whether a trusted key made that signature.
The search is one more read of the build, on one core. A single file is searched only in its first 64 MiB, since its publish is otherwise two passes at the disk's speed.
