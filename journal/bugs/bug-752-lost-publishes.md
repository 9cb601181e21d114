# Bug 752: a voter that returned dropped a confirmed publish, and repeated a withdrawal that had been undone

**Found by** the tester of the known issues, and the tester of the fleet's core.

**How it showed.** Two stale voters started from a restored archive. The third brought back its three bans but not its publish. In another run, returning voters withdrew a title that had been withdrawn and published again.

**Cause.** A losing tail left every restriction, and nothing else.

**Fix.** It leaves what still holds at its end: the publishes, and then the restrictions. The leader judges such a publish as it does any other, so it gets a new number, and fails if its name has been edited since the fork.

**What did not work.** The first plan stored it as an ordinary verdict. On paper that loses a ban: one voter has only the publish, another has its withdrawal too, and if the first returns first, its publish counts as a later grant and defeats the withdrawal. So it is stored as `Reinstated`, which version 0.5 applies in the same way.

**Cost.** A publish that exited 3 and was then given up by `continue-without` also comes back with its voter. Other grants, such as `unrevoke`, a token key or a branch's move, still have to be made again.

**Test.** `voters_that_return_bring_back_the_publishes_that_nothing_has_overtaken`, in both orders of return.

The tester of the fixes found that a voter could now bring back a publish whose withdrawal it had missed, and that the operator could not withdraw the title again beforehand, since the fleet did not know it. The refusal of such a command is stored, so it now keeps that title's lost publish out. If nobody repeats the withdrawal, no copy has it, and the title comes back.
