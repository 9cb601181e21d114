# Bug 10: a token key that was removed and added again kept its old rights

**Found by** the tester of the gateway and tokens.

**How it showed.** A key was narrowed to a title prefix in the only way there is, by removing and adding it. On an edge that was cut off for those seconds, downloads outside the prefix went on.

**Cause.** A session remembered only its key's fingerprint, and ended only if it saw that absent. An edge that applies both changes at once never does.

**Fix.** A session keeps the set of keys under which its token was accepted, by a shared pointer, and ends once its key's settings differ. The console's next hello is judged by the new ones.

**Cost.** A pointer for each session.

**Test.** The sender's `a_member_is_refused_if_its_key_comes_back_with_other_settings`.
