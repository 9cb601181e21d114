# Bug 725: patches stayed withdrawn though both of their builds were back

**Found by** the record of commands under faults of the archive.

**How it showed.** After lost builds were published again, a build was up while one of its parts was withdrawn. That run was not kept, and a new one did not repeat it, so the causes were found by reading.

**Cause.** Only the later build's publish made the patches between two builds, so they stayed down if it came back first. And a publish that was interrupted could choose other bases when it was run again, which left patches that no index named.

**Fix.** A publish that is repeated also makes the missing patches between its build and later ones. One that was interrupted keeps each base to which it has listed a patch back.

**Cost.** A repeated publish downloads each later build that lacks such a patch.

**Test.** `builds_that_come_back_the_newer_first_get_their_patches_back`. It was seen to fail without the fix. The choice of bases after an interruption has no test of its own.
