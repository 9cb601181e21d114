# Publishing only what the studio made

## The problem

A name never changes its bytes, and every console verifies them. So wrong bytes in `publish` are wrong for good. Version 0.2 listed each
of these with exit 0, when it was given no hash:

| Source | What was published |
|---|---|
| `tar \| publish -`, with tar killed | 1 MB of 20 |
| A server that answers `Range` with the tail and the status 200 | 4.19 MB of 8.39 |
| A redirect that moved between two files with one `ETag` | Half of each |
| A file on nginx that was overwritten during one transfer | A mix of both versions |
| A link that redirects to a sign-in page | The page |

Its design asked only whether a *resumed* part belonged to the start. The wrong guess was that one unbroken response is one version.
nginx reads the file as it sends, so it is not.

## Options

| Option | Verdict |
|---|---|
| Always require `--expect-hash` | Simplest, and certain. But a studio often has a link and no BLAKE3 hash, and the operator would then download the file by hand with none of these checks |
| Warn | The name is spent before anyone reads the warning |
| Always fetch twice, and compare | Needs nothing of the server, and doubles 48 GB. It is kept for servers that name no version |
| Ask again after the last byte | Chosen. It costs 64 KiB. It is a `GET` with a range, as a signed URL is seldom good for `HEAD` |

One rule came out of it: a copy is accepted when the server confirms its version afterwards, or when two whole copies in a row are the
same. The second half also covers mirrors behind one name that each have their own `ETag`, which the first would refuse for ever.

## What each part does

Against a server that breaks off halfway through 8 MiB, one run each:

| The server | 0.2 | Now, copies fetched |
|---|---|---|
| Sends the tail as 200 | Wrong bytes | 1.02 |
| Redirects elsewhere, with the same `ETag` | Wrong bytes | 1.51 |
| Says `Retry-After: 10` | Gave up after 6.5 s | 1.02 |
| Leaves the date out of its 206, or the length | Deleted its copy | 1.02 |
| Is a mirror, and the hash is given | Started again | 1.01 |

- A version includes the URL that answered, without its query. With the query, no signed redirect would ever resume.
- A resumed part repeats 64 KiB, which is compared. That catches one `ETag` on two files that differ only by query.
- A file whose date is within a second of the server's has no usable version, since nginx makes its `ETag` from that date. Waiting 2 s
  once is cheaper than the second copy.
- A pipe's end says nothing, so a pipe needs a hash, a length or `--unchecked`. Looking at the program before it was rejected, as its exit
  status belongs to the shell.
- A local file that is being uploaded passes the check for changes whenever the upload pauses. A read lease fails while any program has
  the file open for writing, so `publish` asks for one. Linux allows that only to the file's owner and root.

## What is left

Pages are known by their type or their first bytes. `text/plain` can't be refused, since it is nginx's default for every file, and at first an
error in plain text with the status 200 was therefore published. The body tells what the type can't: a text of under 64 KiB is now refused, whatever its
type, unless the URL ends in `.txt`, `.json` or `.xml`. Refusing text of any length would have caught nothing more, as no error is that long.
An upload that died, on a server or on disk, is still published. Only a hash or a size catches that.
