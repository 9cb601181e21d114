# Bug 75: The gateway did not start after its store was cleared

Found by the tester of the gateway and tokens.

**How it showed.** The folder was deleted under a running gateway, which filled it again, and then refused it as no gateway's store.

**Cause.** It made the folder again without the lock file that marks it.

**Fix.** It claims the folder again, lock included, and forgets the titles that are gone. A folder with no lock file is accepted if it has nothing but objects' folders, which also mends those that 0.3 left so.

**Cost.** None. **Test.** `a_store_that_a_cleaner_has_been_through_is_used_again`.
