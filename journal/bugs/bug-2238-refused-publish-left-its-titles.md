# Bug 2238: a refused publish left its titles on the edges

**Found by** a tester. A folder changed while its titles were sent, so `publish` refused it. The full title stayed until the name was withdrawn, and the patch back stayed even then.

**Cause.** Parts were listed before the last check. A patch back belongs to the earlier build, so no withdrawal of the new name finds it.

**Fix.** Patches back are sent after the last check, so a withdrawal of the name frees all that a refused folder has left. So does the next publish of the name. The command says that the edges keep and hold those parts.

**What was undone.** The first fix also had the command withdraw a new build that was refused, so that nothing stayed listed. A tester showed two new bugs in that. The withdrawal defeated another, sound publish of the same name that was under way, and it barred a later import of the name. Both are worse than held parts that the command names. To withdraw only the parts could leave the other command's index listed without its full title. To store every part first and list them after the check would leave whole copies that no title names, which edges keep and nobody can withdraw. The right fix is a withdrawal that the history can tell from a deliberate one, which needs a new format.

**What is left.** A refused build's own parts stay listed, and held, until its name is published or withdrawn. A command that is killed, or whose index is refused, after it has sent a patch back still leaves that patch. It can be withdrawn by its own name. To find it, the history would have to record which publish listed each part, which needs a new format.

**Tests.** `refused-publish-leaves-its-titles-on-the-edges.py`, and for what was undone, `refused-publish-ruins-another-of-its-name.py` and `refused-publish-bars-an-import-of-its-name.py`.
