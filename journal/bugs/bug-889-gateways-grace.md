# Bug 889: a gateway gave the grace to the wrong clients

**Found by** the tester of clients, in two forms.

**How it showed.** A token that had finished a title got it again 28 s after its expiry, with an empty store. And of two clients that read one title, the second was cut 35 s into a grace of a day.

**Cause.** The grace followed the gateway's own download, and not its clients'. The access that started that download earned the proof and kept it for ever, and no other earned one.

**Fix.** A gateway asks for the proof with every hello, and shows it only while one of that token's clients is part-way through the title. That begins with a response whose token has not expired. It ends once no response is open and each client has been sent every byte, so a client that reads in pieces, or resumes, keeps its grace.
A library's download drops its proof when it finishes, since its `Control` may be used again.

Asking for the proof only once a response had begun would have come too late for a token that expires within the next 10 s. An edge gives nothing away by this, as any holder of a good token could earn a proof with one request.

**What failed.** The first version took two clients with one address and `User-Agent` for one, so the grace of one that read in ranges ended when the other finished. The tester of players showed that. Bytes now count as often as they went. What a whole copy leaves over may also be one client's retries, so it keeps the grace only if another range is asked for within 15 s. A twin that pauses for longer just then loses it.

**Cost.** A gateway keeps up to 256 ranges for each of a token's last 16 unfinished clients. A client that takes only part of a title never counts as finished.

**Tests.** `gateway-keeps-the-grace-of-a-finished-download.py` and `gateway-gives-a-second-client-no-grace.py`, which the tester saw fail, and the unit tests of `readers.rs`.
