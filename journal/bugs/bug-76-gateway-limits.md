# Bug 76: A stalled client was never cut off, and the store passed its size

Found by the tester of the gateway and tokens.

**How it showed.** A client that had stopped reading kept its title in the store for over 800 s. A store of 100 MB took 140 MB during a decode.

**Cause.** Only the kernel's timeout cut a client off, and its socket went on taking drips. A download was charged for its blocks, and not for the rows that lie beside them during a decode.

**Fix.** The response's own count of unread bytes decides. A download is charged `Room::most` until it is whole.

**A choice.** Evicting for that room would empty a small store for each title, as a title of one generation needs twice its size. So the store evicts for it only if it is at most a tenth of the store. Otherwise, if the room is not free, the title comes by unicast, which is the cost.

**Tests.** `a_client_is_stalled_though_its_socket_takes_every_drip` and `a_download_is_charged_for_its_rows_or_comes_without_any`.
