# Two older known issues that stay open

Both were looked at again for 0.8. No code was changed for them.

## A title can't return after a restore once its name has been given away

A restore from an old backup forgets that `hawk-1` was confirmed. Before the edge that still has it returns, the fleet confirms other bytes under that name, or gives the prefix to another studio that publishes under it ([bug 1465](bugs/bug-1465-title-of-a-reissued-studio-never-returned.md), [bug 1740](bugs/bug-1740-title-vanished-unnamed.md)).

**For other bytes, no fix exists.** Two confirmed titles then have one name, and players may hold either. Whichever the name stands for afterwards, it has changed its bytes for the other's players. The second publish could be prevented only by refusing every new name until each edge of the lost history has returned. The restored fleet can't know which edges those were, and some may be gone for good, which is why it was restored.

**For a prefix, a fix exists, but it is a new model of rights.** Certificates, passes, players' tokens, branches and relays' lists all grant by prefix. To list the old title under a prefix that is now another's, each of those would need an exception by the title's studio. Edges and relays of 0.7 know no such exception, and would give the title, with any preload's keys, to the new owner. That would trade a title that waits for one that leaks.

In both cases the bytes stay on the edges that have them, and `status` names the title and its hash. It can't do so before the format has risen, since an edge that is too old to read that entry would stop.

## A studio can detect another's file

**Through its own lost title.** If no edge can give a studio's copy, the fleet mends it from any copy of the same bytes ([bug 1466](bugs/bug-1466-title-was-lost-beside-its-bytes.md)). The studio sees a title return that should have stayed lost. Whether the title returns *is* the secret, so no delay or wording hides it. The only way to hide it is to leave a confirmed title lost beside its bytes, and keeping confirmed data comes first. A studio can't bring the loss about.

**Through a gateway.** A gateway keeps what it has fetched by hash, so a studio that is also its client can time its own copy of a file. This one can be fixed, and was not.

| Option | Verdict |
|---|---|
| Key the store by name and hash | Dropped. A file under two names of one studio would be fetched and stored twice. |
| Guess the studio from the name | Dropped. A gateway can't tell `hawk` from `hawk-forge`. |
| Have the offer name the title's copy, and key the store by that, as relays do | The right one, and not built. It needs a field in the offer, a migration of gateways' stores, and a rule for offers from edges of 0.7. |
