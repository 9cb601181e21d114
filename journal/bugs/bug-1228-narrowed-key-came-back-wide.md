# Bug 1228: a token key that had been narrowed came back with its wider settings

**Found by** the tester of operators' tools, on the real programs.

**How it showed.** In an outage of the archive, a key was removed and added again with `--title-prefix`. After `continue-without`, its tokens got every title.

**Cause.** The addition counted as undoing the removal, so neither was handed on. An edge that brought back lost changes made the same mistake.

**Fix.** A removal is undone only if the key came back with the settings that the fleet still has for it.

**Cost.** The fleet then trusts that key for nothing until it is added again, as it did in the outage. That is so even if the new settings were wider.

**Test.** `a_token_keys_removal_returns_unless_the_key_came_back_with_the_same_settings` failed before the fix. The tester's script passes now.
