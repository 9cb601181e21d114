# Bug 2231: keys in usual base64, hex and quoted PEM were published

**Found by** a tester of a studio's commands. Players got the fleet's authority key from base64 in lines of 60, from `xxd -p`, from base64 straight after a field's name, and from base64 of its gzip. They got a token key from one line of hex, and from PEM in JavaScript's joined strings, in comments and in an attribute of XML.

**Cause.** The search had a case for each form, and each assumed a layout. Base64 needed 64 digits on a line and was decoded only from its first. Hex was never decoded. PEM kept every `+` and `/` between its dashes.

**Fix.** [The search now undoes one layer at a time](../search-for-keys-in-layers.md), and searches each result again. That entry has the cost.

**Tests.** Those in `key_search/tests.rs`, one of which draws two encodings at random, and more forms in `a_key_that_tidecast_made_is_refused_under_any_name_and_in_any_form`. The scripts are `token-key-in-hex-is-published.py`, `token-key-in-pem-in-a-script-is-published.py` and `authority-key-in-usual-base64-or-hex-is-published.py`.
