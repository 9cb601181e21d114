# Bug 1152: a forked child kept a folder locked, and a cancelled download in its groups

**Found by** the tester of clients and connectors.

**How it showed.** A launcher forked a helper during a download, and the helper never called the library. Every later install of that folder was then refused as in use, even one that had a journal to finish. And a cancelled download stayed in all eight of its groups, so its channels went on filling the line.

**Cause.** Both were given up only by closing a descriptor, which does nothing while a child has a copy. A partial file's lock was already given up by name, for that very reason.

**Fix.** The folder's lock and each socket's groups are given up by name when their owner is dropped, so every way of ending passes there. That costs one call for each group. If the parent is killed, its child still keeps both, since Linux can't close a descriptor at a fork.

**Tests.** `a_folder_is_unlocked_though_a_copy_of_its_lock_stays_open` and `groups_are_left_though_a_copy_of_their_socket_stays_open`.
