# Bug 766: a folder marker, a damaged ID, a wrong clock or a long history stopped or slowed a start

**Found by** the tester of other products' bugs, the tester of recovery and the tester who followed the others' leads.

**How it showed.** An empty object `ids/` or one flipped bit in an ID stopped a start. So did one clock that was an hour ahead, with a bucket. With 2,100 entries in a bucket 0.9 s away, a start took 12.5 s.

**Cause.** The last listed name was taken for the ID, and had to open. Requests were signed by the machine's clock. A listing took one round trip for each 1,000 names.

**Fix.** The ID is read from its name, and other names are skipped. After a refusal whose date is far off, requests are signed again by the server's clock. The client's library has no way to give it a date, so that is done here. The log is listed in parts of 900 at once.

**Cost.** Some forty lines repeat the library's signing.

**Test.** `a_damaged_id_and_a_strangers_object_beside_it_stop_no_start`, `a_request_that_is_dated_back_again_has_the_librarys_own_signature`, and a listing in parts from each kind of store.
