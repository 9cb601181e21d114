# Bug 720: seven seeds in which a studio's commands had no order

**Found by** a sweep of 100,000 fresh seeds of the fleet's simulation.

**How it showed.** A move or a hold put off a build whose release had been confirmed before the command began.

**Cause.** All seven seeds are of the kind that clones running edges, or rolls them back with their memory while no clock shows it. The image is taken while a release waits for the archive. One copy of the fleet then confirms the release. The other has had no answer from the archive, takes the release for one that is still waiting, and lets a command put it off. Its entry wins the next slot. In three seeds that were followed tick by tick, it was the original that lagged, behind a slow disk.

**Why the fleet is unchanged.** The lagging leader gets the same inputs as one that has no clone and whose archive is down. That one must take the launch back, or a build that the latest command holds gets out when the archive returns. No rule can tell the two apart. Waiting for the archive before deciding would narrow the gap, but it would let a build out after a `withdraw` or a `branch back` had begun, in plain use. A build that is held again can be released, and a leak can't be undone.

**Change to the model.** In seeds with clones, and in no others, a release is in doubt while some running edge has its entry and has not seen it confirmed. Before, it was in doubt until any edge had. A first try excused only the images, and five seeds still failed. Two seeds also needed a correction: the model did not note that edits which return from a lost history can change a build.

**Cost.** Seeds with clones accept both outcomes for a little longer. The README lists the behaviour.

**Tests.** `a_rollback_takes_a_launch_back_only_until_that_is_confirmed` pins the rule. `no_command_puts_off_a_release_that_a_clone_has_confirmed` plays the same inputs with a clone, and is expected to fail. The seven seeds failed before the change to the model, and pass with it.
