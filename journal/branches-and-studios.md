# Branches, preloads and studios

In 0.4 a name could not move, so each studio ran a catalogue of its own, and each beta build needed new tokens. A preload was home-made. A studio's CI had to be a full admin, and with its folder
one could list, release and withdraw another studio's embargoed title. The options below were weighed on paper, and only the chosen ones were built.

## A branch is an alias at the edge

A branch could have been a new message, with a record for the console to read. As an alias it needs no change to the protocol, and a console that waits for a first release uses the code that already waits for a title.
A session keeps the title that it began with. A move at a set time is stored with its time, so it needs no leader at that moment.

Only a build can be on a branch, because the gateway relies on a file's name never changing its bytes. A token for a branch covers the branch's earlier builds, since an update may go through their patches.
A rollback drops the later builds from that list.

The command sets the branch first and releases the build second. In the other order, a move that the log refused would have released the build.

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

## What a hash would give away

Edges store an object once, and `publish` sends nothing if they have it. So a studio that knew the hash of another's embargoed title could have listed it under its own name. An edge now refuses a studio an object that only others' names have,
and one that it has no whole copy of. Two things remain. A studio can learn whether an object with a given hash is published. And it can list another's object in the time between that one's upload and its listing, if it knows the hash by then.
A build's parts are safe from that, as their hashes are first told by its index.
