# One figure of progress, and a plan

## The problem

A launcher had only stages, whose bar went to 84%, 0%, 85%, 2% and back. The download reached 100% with most of an update still to do. Nothing told the time left, a pause did not stop the disk, and the only way to look for an update was to run it.

## The figure

An install does not know its work at the start. The manifest comes with the patch, and damage shows later still.

| Option | Why not, or why |
|---|---|
| Fixed shares for the stages | The download is nearly all of the time on a slow line, and a tenth on a hard disk |
| Bytes done over bytes known, held at its highest | It stands still whenever more work is found, and a byte of the line is not a byte of the disk |
| Each step moves it by that step's share of the time that was left | Chosen. New work or a new speed changes only its pace |

The time left is the longer of the download and the staging beside it, and then the disk's other work, each at its measured speed. Reading is measured only near the end, so until then it is taken to be three times as fast as staging.

**A wrong guess.** All time outside a download first counted as the disk's. A survey moves no bytes, so the disk seemed slow, and an install with 8 s to go said 51. Only time in which counted work was done counts now. Staging and reading then shared one speed, and a real update stood at 34% with two thirds of its time gone.

The figure stops at 99%, since the last sync can take long beside other programs' writes, and nothing tells how long.

## Pause

The update's thread already reports after each piece, and now waits there. A few bytes of a patch can give gigabytes, so an unpacker asks before each frame too. That also made a short patch of a shifted pack cancellable.

A pause also holds while the journal exists, when the game can't run. To finish first would be kinder for a hotfix, but that step is minutes of reading for a large game, which is what a player pauses to escape.

A stored title's sink waits before each span and each read of its read-back. A single file's does not, since its pause has always let it finish with what it has.

## The plan

It runs the update's own admission and choice of route, on a folder that it neither locks nor makes, so it is refused just when the update would be. It fetches the patches' manifests and looks at each file's name. A folder that is up to date costs the fleet only the index.

It does not hash a recorded game, so it can't know that a patch's source is damaged. Its room is an upper estimate, since the exact budget tries holes and renames in the work folder. A tester found [two wrong answers](bugs/bug-1702-wrong-plans.md) in its first form.

## Tests

`plans.rs` compares each plan with what the update then downloads, and asks after a kill at every step. `estimate.rs` has the figure's own, and `installs.rs` in the command's tests has real pauses.
