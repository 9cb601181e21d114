# Bug 224: after a restore, a shared key escaped its removal

**Found by** the tester of the operator's tools.

**How it showed.** One key was trusted for two issuers, and the first was removed. After a restore the operator added the second again, as advised, and it got another name. The advice stayed, and removing the old name said that its tokens were refused while they were good.

**Cause.** A key's name depends on whether the same key is already trusted for another issuer. That can't change, since logs and records of 0.3 have those names.

**Fix.** A lost key gets the name that it had. A lost removal also takes out a key that would have that name if it were shared. `token-key remove` names a key that has come back under another name, and warns of other issuers for a lost key too.

**Test.** `records::a_lost_key_of_two_issuers_gets_its_old_names_in_either_order`.
