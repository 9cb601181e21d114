# Bug 34: a URL's password was printed, and a named admin's folder came to sign tokens

**Found by** the tester of the operator's commands.

**How it showed.** `publish` printed a whole URL if its password had a slash, if a space came before it, or if its scheme was `sftp`. And after `token-key rotate` was run with a named admin's
folder, that folder signed good tokens, even once its certificate was revoked.

**Cause.** Only a URL that had parsed was shortened for messages. One that had not was repeated by the argument parser's error, or was taken for a missing file and named as that.
`rotate` never asked whose folder it was in.

**Fix.** `secrets.rs` takes anything that may be a URL out of every usage error, so one given in the wrong place is covered too. A source that is no file and has a URL's marks is a usage error.
A password such as `123/x` parses as a port and a path, which the first version of the fix missed, so a URL with an `@` after its host is not printed at all.
A tester of the fix then found one more: after a redirect to `http://`, the cause inside reqwest's error still had the whole URL. That cause is now left out.
`FleetDir::next_token_key` refuses a named admin's folder. It goes by the certificate's holder and not by which keys are there, as an owner may keep `authority.key` and `token.key` elsewhere.

**Cost.** A usage error shows `<URL>` for any value with `:/`, `@` or `?` in it. A named admin can no longer rotate the token key.

**Tests.** `no_password_or_query_is_printed_however_badly_a_url_is_typed`, and the refusal of `token-key rotate --fleet ana` in `tests/commands/certificates.rs`.
