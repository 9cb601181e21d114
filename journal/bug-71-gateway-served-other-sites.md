# Bug 71: The gateway served other sites' pages

Found by the tester of the gateway and tokens.

**How it showed.** It served `Origin: null`, a page at a bare IP address, and a cross-site frame.

**Cause.** It refused two known forms, and used the rule for `Host`, which allows any address, for pages too.

**Fix.** It now allows known pages and refuses the rest. The page is the `Origin`, or else the `Referer`, which is all that a browser sends to a LAN address for an image. With neither, a `Sec-Fetch-Site` other than `none` or `same-origin` is refused.

**What remains.** A page that hides its referrer and embeds a plain HTTP address on the LAN sends nothing that tells it from curl. It can start a download, and can't read it.

**Cost.** A launcher that sends a store's page as its `Referer` needs that name in `--allow-host`. One whose page has the origin `null` is refused.

**Test.** `only_the_homes_own_pages_are_served`.
