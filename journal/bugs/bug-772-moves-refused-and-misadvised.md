# Bug 772: a second move was refused, and a move in a mixed fleet advised an outage

**Found by** the tester of the fleet's fixes.

**How it showed.** A fleet that had stopped half way through a move could not be moved to a third place. With one edge of 0.5, a healthy fleet was told to restart its edges together.

**Cause.** With no group running, the target had to be the place at which the marks end. But it is enough that this place is whole, since it is one of the copies. And an edge of 0.5 does not say with its copy whether it is current.

**Fix.** A folder that knows of the move may name any target that the marks don't pass through. The first fix let a restored folder do so too, which an older test refused. Each edge is asked whether it is current by `Ready`, which 0.5 answers too.

**Cost.** One more round trip to each edge.

**Test.** `second-move-is-refused.py` and `move-in-a-mixed-fleet-advises-an-outage.py`, which both failed before.
