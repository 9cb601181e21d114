# Bug 2321: an upload went on to an edge that had been revoked

**Found by** a tester, who revoked the edge that was taking an embargoed title. It had 15 of 40 MiB when `certificate revoke` returned, and went on to get all 40.

**Cause.** `publish` asked for the fleet's revocations once, before hashing, and checked an edge's certificate only at the handshake. The revoked edge is the one that is never told, and an upload needs no majority. That edge also counted toward the majority of copies.

**Fix.** From its first step, a publish keeps a stream to every edge, on which the edge sends its revocations whenever it learns of one. Every hold and upload runs under a `Guard`, which closes the connection as soon as those lists, or the folder's own, cover the edge's certificate. The count of copies and the last call go by the same lists. An edge that was only renewed is reached again with its new certificate.

We did not poll for the list, since at 1 Gbit/s each 200 ms is 25 MB.

**Cost.** A publish has one more connection to each edge. Edges of 0.7 don't know the call, so with only those, a publish hears of a revocation only through its own folder.

**Tests.** `history/publish-goes-on-to-a-revoked-edge.py`, and `history/studios-upload-goes-on-to-a-revoked-edge.py`, in which the publisher's folder knows nothing of the revocation.

`a_named_admin_sends_nothing_to_an_edge_that_the_owner_has_revoked` had a race. It failed on any file named `data`, and the revoked edge made one of zeros when it read of the title in the archive ([bug 2322](bug-2322-revoked-edge-read-the-history.md)). It now waits until the good edges have the right bytes and that edge has given up the archive, and then forbids any such file as before. Our first replacement only compared the revoked edge's bytes, and a tester pointed out that this was less strict.
