# Bug 1740: a title that could not return vanished unnamed

**What happened.** A restore forgot a studio, and a new one got its names and published. The edge that returned offered the first studio's title, the leader refused it, and the edge forgot its offer. Nothing named the title. The same held for any title whose name had gone to other bytes or to a branch.

**Cause.** Nobody hears the refusal of an orphan.

| Option | Verdict |
|---|---|
| List it for the operator alone | Dropped. Names are owned by prefix in tokens, branches and relays, so each would need an exception. |
| List it as withdrawn | Dropped. The new studio would see its name and hash, and `publish` hands a name's index to its owner, with a preload's keys. |
| The edge keeps its orphan, and reports it | Dropped. That edge's disk would be the only record. |
| **The refusal says what was refused, and the history keeps it** | Chosen |

**Fix.** `history/stranded.rs`. `status` warns of each such title until a command names it again. The edges that have its bytes keep them, as they do any whole copy that no title names. Before the format has risen, the history keeps only the refusal's words, and `status` shows nothing.

**Tests.** `title-cannot-return-among-another-studios.py`, and those in `stranded.rs`.
