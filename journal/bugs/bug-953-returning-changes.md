# Bugs 953 to 957: an edge brought back changes other than as they were meant

**Found by** the tester of the fleet's core, with two edges and the archive restored and the third edge returning. The tester of the operators' tools found 956 too.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 953 | A held build went out though no branch moved. | The publish returned with the time that a move had given it, and a move does not return. | It returns with the time of its own last publish or `reschedule`, if that is later. |
| 954 | A build went out at the time of a launch that was called off, 30 days before the only move to it. | Any newer move that named the build dropped the returning hold, and the call-off still returned. | A move drops no hold. It only ends one at the time that its branch comes to the build. |
| 955 | A returning hold stopped a live game until the year 9999. | Neither a new title with no time, nor a move to a build that was out, counted as a word on its time. | A new title's publish does, and the rule for 954 covers the move. |
| 956 | A refused `branch set` destroyed a confirmed publish. | Every refusal for an unknown title was taken for a repeated withdrawal. | The entry's appendix says what was asked. Only a withdrawal withdraws the returning title, and a `reschedule` can only put it off. |
| 957 | A withdrawn name took other bytes. | A title that was published and withdrawn in the lost entries did not return at all. | It returns as withdrawn, which binds its name. |

Three of the five guessed a fact from its traces: a refusal's text, or whether a number had changed.

**What failed.** The first fix of 956 forgot a refused `reschedule`. The tester pointed out that the title would then return with its earlier time. The plain way to send 957's title is as a publish, but a leader of 0.5 would serve that, so it travels beside its withdrawal.

**Tests.** The five in `history/returns/tests.rs`. They use the new appendix, so they were not run on the old code. The testers' six scripts fail on the old program and pass on the new one.

**Cost.** A build whose launch had come returns held, until its branch is set again. A lost `reschedule` no longer binds a title that was published anew after the restore, with whatever time that publish gave it.

## What those fixes broke

A new tester read them, and showed seven bugs within 20 minutes. Five were new.

| How it showed | Cause | Fix |
|---|---|---|
| A title returned released, though a leader of 0.5 had refused its repeated withdrawal. | Only the new appendix was read. | A refusal that the appendix does not explain counts as a withdrawal again. |
| A returning embargo was dropped for a move that was 30 days off. | Any visit in the branch's past counted as a newer move. | The state keeps each move's slot and time. |
| Bug 953 was still there if `publish` had been run again. | That publish stores the move's time as if it were its own. | A publish that keeps a move's time gives none. |
| A launched build was held again. | The returning publish overwrote a title that was up. | It never does. Its restriction returns apart, as before. |
| A build returned with its parts held. | Each part's time was worked out alone. | Parts follow their index. |
| A build that returned withdrawn could not be published again. | Its index was lost with the entries. | The index returns with the title. |
| A refused `reschedule` stopped a returning preload. | Its embargo went on the open parts too. | It spares them. |

Four more tests in `history/returns/tests.rs` cover the second to the fifth. They now judge the catalogue that edges serve, where a part with no time is held by its index. The other three have the tester's scripts in `tests/known-issues/history/`.
