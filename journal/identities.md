# Identities that look the same

## The problem

A list of consoles saved with a byte order mark revoked "\u{feff}console-1". The command confirmed it, and console-1 went on downloading.
Zero-width spaces, direction marks, no-break spaces and decomposed accents do the same.

## Options

| Option | Why or why not |
|---|---|
| Strip a leading byte order mark | Mends one case of the kind |
| Refuse such characters in `revoke` | Tokens come from the operator's own systems too. One that had such a character could then never be revoked |
| Refuse them in tokens as well | Locks out consoles whose tokens work today, and leaves stored revocations without effect |
| Unicode's NFKC_Casefold | Folds case, which would merge base64 identities |
| Reduce both tokens and revocations to one spelling | Kept |

Two identities that differ only in what no one can see are now one console. That is the price, and an operator who lets players choose their identities
should compare them the same way. The spelling is applied before a revocation enters the log, not when it is applied, so edges with different Unicode
tables still agree. Revocations stored by version 1 are respelt once, by the migration.

## Lists that name the wrong console

Version 0.2 refused only the marks of a table. `console-1  # stolen`, several names on a line, `'name'`, `- name` and a spreadsheet's
`7.65612E+16` were each revoked as they stood, with exit 0, and locked nobody out. Parsing comments and bullets would have been a guess,
since an identity may hold any of those characters. Allowing only letters and digits would refuse real subjects, such as `auth0|5f7c`,
`o'neil@example.com` and base64. So a text is refused if it has a space, a mark at either end or the form of a formatted number, and
`--literal` overrides that.

A spreadsheet also writes 76561198000000001 as 76561198000000000. One such number in a hundred is real, so a list is refused only if all
its long numbers end in zeros. Leading zeros that a spreadsheet has dropped can't be noticed.
