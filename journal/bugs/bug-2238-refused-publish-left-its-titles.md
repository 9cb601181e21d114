# Bug 2238: a refused publish left its titles on the edges

**Found by** a tester. A folder changed while its titles were sent, so `publish` refused it. The full title stayed until the name was withdrawn, and the patch back stayed even then.

**Cause.** Parts were listed before the last check. A patch back belongs to the earlier build, so no withdrawal of the new name finds it.

**Fix.** Patches back are sent after the last check. A new build that the check or the fleet refuses is withdrawn by the command itself. That withdrawal has the command's stamp, so the fleet turns it down if any index has been listed meanwhile. If too few edges store a part, what was sent stays for the next run, and the command says so.

To store every part first and list them only after the check would have been the stricter design. It was dropped because a publish that is interrupted could then not resume, as edges free what is not listed.

**What is left.** A command that is killed, or whose index is refused, after it has sent a patch back still leaves that patch. It can be withdrawn by its own name. To find it, the history would have to record which publish listed each part, which needs a new format.

**Test.** `refused-publish-leaves-its-titles-on-the-edges.py`.
