# Bug 1810: a refused preload barred nothing

**Found by** a second tester of launchers, who read the first fixes for what they had missed.

**What happened.** A player heard during a preload that its build was withdrawn, or that they were not entitled. In a later outage the mirror gave them that build.

**The cause.** A preload's refusal was kept only under the preview's name, since a build that is merely unreleased must not bar its preload.

**The fix.** A withdrawal is also kept under the build's name, and a want of entitlement under the name that the preview belongs to.

**What that left.** A player who is refused a branch never learns which build it names, so asking for that build by name was not barred. Barring every game would shut a player out of the games that they do own. Asking the mirror which build each refused branch names would send it the very requests that the bar forbids, and would miss earlier builds.

**A wrong fix** (e3f263bd) had a want of entitlement bar every name that the token leaves out. A third tester broke that three ways in ten minutes: a list that is `null`, a limit that is on the key and not in the token, and a branch that is refused as unreleased. It was a guess at what the fleet would say.

**The second fix** has the console told. An export knows which branches have a build, so that build's own branch file lists them, as hashes that give no private name away. A refusal of any of them bars the build when it is asked for by name. The mirror gets that one small request. The price is that a player who was refused one branch, and pins by name a build that another branch gives them too, waits for the fleet in an outage.

A fourth tester found that this forgot preloads, which now take over a want of entitlement from their branch, and that a check which hears of another build's withdrawal did not keep that. Both are mended. The same tester got the build through a second branch that names it, and by the name of a build that the export had rolled back. We leave those. The provider has refused neither name, the player may own the second branch, and so they stand as a newcomer does, whom only the platform's guard can stop.

We also suspected that a refusal is kept under the wrong player when another player's token is given in mid-run. Two trials showed that a run holds both tokens, and that the second's ban does not end it. So a run has one player, and we changed nothing.
