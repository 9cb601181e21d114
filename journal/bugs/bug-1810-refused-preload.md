# Bug 1810: a refused preload barred nothing

**Found by** a second tester of launchers, who read the first fixes for what they had missed.

**What happened.** A player heard during a preload that its build was withdrawn, or that they were not entitled. In a later outage the mirror gave them that build.

**The cause.** A preload's refusal was kept only under the preview's name, since a build that is merely unreleased must not bar its preload.

**The fix.** A withdrawal is also kept under the build's name, and a want of entitlement under the name that the preview belongs to.

**Still open.** A player who is refused a branch never learns which build it names, so asking for that build by name is not barred. Barring every game would shut a player out of the games that they do own.
