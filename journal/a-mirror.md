# A mirror, and the export that feeds it

**Problem.** A game could be installed only inside one provider, while its fleet was up. A platform had to keep a second patcher for everyone else. A trial had installed a game from nginx through the trait `Source`, but it proved no block and could not resume.

## The files

| Option | Why not, or why |
|---|---|
| The relays' chunks, each block with its proof | A proof depends on the block size, which each fleet chooses from its own slowest line |
| One file for each part, read by ranges | Some CDNs don't cache large files, and a server that ignores ranges would send 48 GB for a repair |
| **Files of 8 MiB of the part's own bytes, and its hash list** | Chosen. A span is the same at every fleet, and the list costs 32 bytes for each |

A name's file holds the index itself, so a check for updates is one request. Parts are under their build's name, so that a platform can guard a build, or purge it, by one prefix.

S3 answers 403 for a file that it lacks, and so does an expired URL. The first calls for another route and the second for a wait, and a wrong guess costs a full download or waits for ever. So the mirror has a marker file, and so does each build's folder. A failure speaks of one file only if the marker beside it still comes. With only the first marker, a rollback waited for ever for a patch that had been released only at a fleet.

## Where the mirror joins a download

| Option | Why not, or why |
|---|---|
| Another `Source` for the update | It would need its own stored downloads, progress, caps and resuming, and could not use the rows that channels had brought |
| One more source in the receiver's state machine | Each block would cross the network's thread and the sink's, and be unpacked on one. That machine also needs an edge's offer before anything else |
| **A loop in place of the driver, on the same sink and storage** | Chosen. A turn closes the storage and opens it again, as a repair does, so all that survives a restart survives a turn |

Spans are proven and unpacked on the threads that a decode would use. If the storage has rows, they stand in for the last spans of each generation, which is then decoded. A mirror gives a part the runs that every fleet does, so the rows fit. A generation that a mirror has only half filled can't be decoded from its unpacked half, so a turn to channels costs up to one generation, or 48 MiB.

Spans are handed over in order. With several requests at places of their own, the unpacker would have to put most frames on the disk as fragments first.

## The export

Its catalogue is saved first, and the public tree is then made to match. So nothing needs undoing after a crash, and unfinished files may lie in the public tree, on its own disk, since they are released already. Private bundles have whole parts, which a fleet's upload reads as they are. That takes twice the room on a disk that can't share blocks. Hard links to chunks would not, but a public tree is often on another disk.

- **A patch back is public only once both of its builds have been released.** A fleet serves it with the older build alone. It has none of the newer one's bytes, but it tells that there is one, and which files stay.
- **A time that has passed can still be called off.** A step makes its edit before it releases what is due. In the other order, the command that puts a late release off would first release it.
- **An import holds its build.** A bundle does not say whether it is out, and the other default would release a secret by a slip.
- **Each step has a second of its own,** as its branch files' time. An index is padded, so two of them have one length, and rsync and nginx would take a rollback within a second for no change. That order also shows a private folder that was restored from before a withdrawal.
- **A branch file can be replayed until it expires.** A process refuses one that is older than another that it has seen. The folder's record could remember that too, but a player who then changed mirrors would be stuck.

## Speed

These are three runs each of `tidecast-bench mirror/packs mirror/debian` at 7d2cbfcb, with a release build, one core for the console, and several homes at once on 32 cores. Both clients read the same nginx over TLS, and read back what they wrote. The target was 1.1 times the rival.

| Game, Mbit/s, disk | `get`, s | curl and tar, s | Medians' ratio | `get`'s MiB |
|---|---|---|---|---|
| `packs`, 940, NVMe | 11.9, 13.1, 13.4 | 13.0, 17.3, 17.4 | 0.76 | 63 to 67 |
| `debian`, 940, NVMe | 19.1, 22.1, 22.5 | 25.2, 27.8, 28.2 | 0.80 | 69 to 73 |
| `debian`, 300, hard disk | 75.4, 75.7, 75.9 | 106.1, 106.3, 108.0 | 0.71 | 64 to 67 |
| `packs`, 300, SATA, a round trip of 100 ms | 41.0, 41.2, 41.6 | 49.5, 50.5, 51.2 | 0.82 | 80 to 87 |

The runs at 940 Mbit/s vary by up to a third, and the rival's best on `packs` matches the median of `get`. No run tells apart what each choice gains. In single runs on a busy machine, the wait after the last packet explained most of the gap on a short path, 0.7 s against 1.9 to 2.7. On the long path it explained a tenth.

It costs memory, as the rival takes 12 MiB. Several connections also fill a home's queue more than one does: a game's delay was 17 to 22 ms against 6 to 9, and 101 against 77 on the long path. The row of an update over that path has not been run.

## Wrong guesses

- **I first kept to a cap by reading slowly,** as `curl --limit-rate` does. The sockets' buffers took the rest: 16 consoles that were allowed 12.0 Mbit/s drew the whole link of 15.5, and 7 of them were still draining their buffers 10 s after the server had stopped. A request now asks for a second of the cap, and is paid for first.
- **I first kept two requests open at all times.** On a slow line the second holds minutes of bytes in memory, which a pause throws away. The next request now goes out when a second of bytes, or three round trips of them, is left.
- **A download that stopped dropped the spans that were waiting for their turn.** On a busy machine a turn to the fleet fetched 17 MB of 60 again. They are now stored first, out of order.

## What is left

- A pin covers the build's files, and not its index. A server that lies can give a first install the wrong product, unless the launcher states it.
- A cap holds only on average at a server that ignores ranges, since its body can only be read slowly.
- An import sends the whole full title, where `publish` sends only what the edges lack.
- A mirror has no single files, and the client speaks only HTTP/1.1. No real CDN has been tried.
- The parser of branch files has had 165,000 runs of its fuzz target, without that target's last step, the index's decoder.
