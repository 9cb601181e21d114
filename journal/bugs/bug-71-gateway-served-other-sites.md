# Bug 71: The gateway served other sites' pages

Found by the tester of the gateway and tokens.

**How it showed.** It served `Origin: null`, a page at a bare IP address, and a cross-site frame.

**Cause.** It refused two known forms, and used the rule for `Host`, which allows any address, for pages too.

**Fix.** It now allows known pages and refuses the rest. The page is the `Origin`, or else the `Referer`, which is all that a browser sends to a LAN address for an image. With neither, a `Sec-Fetch-Site` other than `none` or `same-origin` is refused.

**Cost.** A launcher that sends a store's page as its `Referer` needs that name in `--allow-host`. One whose page has the origin `null` is refused.

**Test.** `only_the_homes_own_pages_are_served`.

## A page that hides its referrer

**How it showed.** Chromium 156 and Firefox 153 opened a page with `no-referrer`, which asked a gateway at a LAN address for a title in every way that we knew. It served 30 of 34 requests.

**Cause.** Browsers send `Sec-Fetch-Site` over plain HTTP only to their own machine. The first fix took such a request to be no different from curl's, which was wrong.

**Fix.** Every such request had a browser's `User-Agent` and an `Accept-Language`. A script could empty the second, and could change the first only with a preflight, which names its origin. A request that has both signs and names no page is now refused, and 35 of 35 were.
Both are needed, since PowerShell is known to send such a `User-Agent`, and Qt an `Accept-Language`. Neither of those was run.

**Cost.** A typed address has the same fields as a hidden frame, so it is refused too. The refusal has a link, which can't be framed, and following it in Chromium got the title.

**Test.** `a_browser_must_say_whose_request_it_sends_and_other_clients_need_not`. It names a new refusal, so only the run with real browsers was seen to fail without the fix.
