# Bug 2414: a renewal after a restore gave a certificate that was revoked already

**Found by** a tester of the operator's tools.

**How it showed.** The edges and the fleet's folder were restored from before an edge was replaced. The archive's server refused the edges' old certificates. `certificate renew` exited 0, but gave the replaced edge a certificate of the generation that had been revoked, so that edge was shut out.

**Cause.** The command did not read the archive if most edges answered. These had answered from their restored disks, and none had read the archive.

**Fix.** Only edges that have caught up with a leader count toward that majority (`heard` in `admin/certificates.rs`). Otherwise the command reads the archive. `issue-admin` and `issue-studio` share the check. Since the command now learns that those edges' certificates are revoked, it sends them no key, and says to install their folders by hand.

**Cost.** If the edges run but form no group, and the operator's machine can't read the archive either, `renew` now needs `--force`, and the other two refuse.

**Test.** `tests/regressions/history/renewal-after-a-restore-gives-a-revoked-certificate.py`.
