# The search for keys decodes, and searches again

## The problem

`publish` refuses a build that holds one of the fleet's private keys by accident. In 0.7 the search had a case for each form: PEM between its dashes, base64 in lines of 64 or more, and 32 bytes of hex. Only base64 was searched again, and never by the unpacker. A tester found four ways past it in one hour, all written by everyday tools ([bug 2231](bugs/bug-2231-keys-in-usual-text-were-published.md)). A case for each would have left the next four.

## The design

Only two forms are keys: DER and JWK (`key_search/forms.rs`). All else is a *layer*, which gives bytes that go through the whole search again, up to eight deep (`stray_keys/layers.rs`). The layers of text are UTF-16, escapes, base64 and hex, and the others are the compressions. PEM is no longer a form, but base64 around DER.

Since DER is found at any offset, a decoder of text need not know where a key starts or ends. It decodes from every alignment, and junk before or after does no harm. Only junk *between* a key's lines does.

| Way to join lines | Verdict |
|---|---|
| The longest run of each line | Dropped. A short last line is often shorter than the `append` before it, and some files have no line breaks. |
| Long runs that lie close together | Dropped. It loses the short last line of a key that another follows. |
| Runs with equal gaps between them | Dropped. Numbered lines have unequal gaps, and irregular text would be decoded three times. |
| **Two guesses: every run that has a letter or a number, and only the runs of the commonest width** | Chosen. The first reads quotes, `+` and comments. The second reads `append("…")` and the offsets of `od`. |

## Bare keys

Tidecast's own keys have a checksum, so any 32 bytes can be tested at no cost. A login service's key has none, and only an edge can say whether it is trusted, by a signature. A list of 100,000 hashes must not become 200,000 questions.

| Option | Verdict |
|---|---|
| Fetch the trusted public keys, or short hashes of them | Dropped. A studio may not learn which keys a fleet trusts. |
| Send all the signatures in one new call | Dropped. It is about 200 bytes and two signatures for every hash in a build, and edges of 0.7 lack the call. |
| **Try 32 at most, those after a word such as `key` first, and none from a crowd of unlabelled ones** | Chosen. It is a guess, so the manual states it. A key in DER is always tried. |

## Streams inside streams

An inner stream used to be read only as far as the outer one's current MiB. Now a decoder's output is a window that inner decoders read ahead in. If one reads on for more than 16 MiB, the window slides, and the outer search skips what was forgotten: those bytes were a true stream, whose contents have been searched. To spill to a temporary file instead would have needed as much disk as the build unpacks to.

## The bound

A file may decode to 1,024 times its length, over all layers, and all the files of a publish to 1 GiB more. A publish that reaches that is refused, since the rest might hold a key. A floor for each file would have let a thousand small files take a thousand times as long. One sum for the whole build would have let a small file in a large game unpack to terabytes. The ratio is about the most that deflate gives, so an honest gzip of a blank disk image passes.

## Time

These are the seconds of a `publish` that is refused for a key at the file's end. Each is the range of three runs, taken in turn on two cores of a busy machine, with the development profile.

| Input | 0.7 | Now | CPU in 0.7 | CPU now |
|---|---|---|---|---|
| 1 GB of random bytes | 0.49 to 0.66 | 0.35 to 0.41 | 0.82 to 0.96 | 0.65 to 0.76 |
| 200 MB of shared libraries | 0.20 to 0.23 | 0.46 to 0.50 | 0.33 to 0.40 | 0.80 to 0.86 |
| 28 MB of Rust and Python | 0.03 to 0.05 | 0.32 to 0.42 | 0.04 to 0.05 | 0.51 to 0.64 |
| 13 MB of SHA-256 hashes | 0.28 to 0.30 | 0.28 to 0.29 | 0.28 to 0.29 | 0.28 to 0.29 |
| 50 MB of base64 | 0.24 to 0.32 | 0.46 to 0.52 | 0.35 to 0.42 | 0.70 to 0.80 |
| 29 MB of decimal numbers | 0.03 | 0.10 to 0.11 | 0.03 to 0.04 | 0.16 to 0.19 |

In two earlier rounds the random GB took 0.41 to 0.55 s, against 0.50 to 0.61. Source code is the worst loss, about tenfold, since it is searched again for each layer of escapes and has many long names.

Random bytes hid two faults of the first version, which took 4.2 s of CPU for the libraries and 0.95 s for the source code. In the source code, the time went to splitting all text into words, so a pass with few branches now picks the stretches that could hold base64 or hex. For the libraries I first blamed tables that pass for LZMA headers. A stricter test of those saved only a fifth.

A count of the decoders by depth showed the real cause: 280,000 false starts of zlib, most of them five or more layers down. A false stored block gives its bytes as they are, with the same false starts in them, and eight layers multiplied that. A table of 448 bytes could even use up the allowance, and was refused. So at most three of the eight layers may be forms with no sure magic number, as in 0.7. `a_table_that_looks_like_zlib_inside_itself_is_published` guards that.

## What a second reader found

- A shared library has many names of 43 letters near the word `key`, which is the length of 32 bytes in base64, and they could take all 32 places for bare keys. A word with too few capitals, small letters or changes between them is now taken for a name. One of nine or more short words still passes for random, so labelled hex now ranks above all base64.
- With `-` as a digit for URLs, PEM in a diff that removes it could be missed, though 0.7 found it. Inside PEM it is no digit.
- A quoted key lost its short last line if a certificate followed it, since a passage keeps only one. Each block of PEM now gets both guesses by itself. Quoted base64 with no dashes around it, and with other lines of its width close behind, can still be missed.
- Text was charged in full for each alignment, so a file could be refused at a fifth of the stated bound. It is now charged a sixteenth. That did not mend the tester's file, whose rows of `0` decode as base64 to sound deflate with no header. Forms with no header are now tried only on decoded text of up to 16 KiB.
- The test of a quoted JWK undid the quotes itself. It now goes through the whole search.

## What no search can find

A key under encryption looks like random bytes to anyone without the password, so there is no fix for that part of the older known issue. Deflate and LZMA with no header could start at any byte, and to try each took a minute for a GB ([bug 1461](bugs/bug-1461-search-for-keys-was-slow.md)). They are now tried at the start of every file, stream, decoded text and stored ZIP entry, unless that lies in zlib, LZMA or bare deflate and so may itself be a false start. Text is decoded a MiB at a time, so a longer compressed stream in base64 is opened only that far. That could be mended by a decoder of text that streams.
