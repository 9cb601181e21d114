# Bug 2418: `--superseded` revoked an edge's only good certificate

**Found by** a tester of the operator's tools.

**How it showed.** An edge was renewed with a short life, which ran out. `certificate revoke --superseded` then revoked its older certificate, which was still good.

**Cause.** A certificate counted as superseded if its edge showed a newer one, whether or not that was good.

**Fix.** The newer one must be good, as it had to be for admins. The older one is listed as not installed.

**Test.** `tests/regressions/history/superseded-revokes-an-edges-only-good-certificate.py`.
