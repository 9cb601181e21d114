# Bug 1466: a title was lost though an edge had its bytes in another copy

**What happened.** A title moved to its studio's copy, and the archive was restored from before that. The history named the old copy, which had been freed, so the title was lost for good. Also, a relay never filled a sound title while another studio's with the same bytes was lost, since it asks for one title of each object.

**Cause.** A copy could be filled only from the same copy. That is needed while it serves as a publisher's proof, and no longer once its title is listed.

| Option | Verdict |
|---|---|
| A returning publish moves the title | Dropped. It does not help when later changes are given up, or a relay. |
| The relay tries each name | Dropped. It mends only the relay. |
| A listed title always fills from any copy | Dropped. A studio could time how fast its title spreads. |
| **It does so once no edge gives its own** | Chosen |

**Fix.** After a request that brought nothing, the next one lets a peer send from any copy, and the edge then looks at its own other copies. Titles with the same bytes are thus lost together again, as relays assume.

**Cost.** A studio whose title no edge could give may see it mended, and conclude that another title has the same bytes. It can't bring that about, and keeping confirmed data comes first.

**Tests.** `restored-history-names-a-titles-old-copy.py` and `relay-waits-for-another-studios-lost-title.py`.
