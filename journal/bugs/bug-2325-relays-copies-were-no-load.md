# Bugs 2325 and 2326: the copies of relays and repeaters were shown wrongly

**Found by** a tester.

| Bug | How it showed | Cause |
|---|---|---|
| 2325 | A link that a relay filled to 93% had no peak in `report`, and was 0% in use in `watch` | The log, the page and the dashboard each added up multicast and unicast for themselves. None could add the relays' rate, since that was also set on the links above the relay |
| 2326 | RELAYED was 0 for a home on a repeater at its own link | One field served two ends. It had a relay's rate on every link, and a repeater's only below it |

**Fix.** Edges tell each other two more rates for a link: the copies that cross it, and what repeaters below it send. `LinkStatus::load_bps` is the one sum of what crosses a link, and is exported as `tidecast_link_load_bps`. RELAYED is what relays and repeaters send to the consoles below a link, wherever they are. The field by which links are divided is unchanged.

**Cost.** A link's word between edges grows by up to 12 bytes while it has such consoles. An edge of 0.7 sends neither rate, so its consoles' copies are missing from a link's load during an upgrade.

**Tests.** `operator/report-leaves-a-relays-traffic-out-of-a-links-peak.py` and `operator/relayed-is-zero-for-homes-on-a-repeater.py`. The repeaters' test of routes had asserted that RELAYED is zero at the repeater's link. It now asserts that of the copies that cross the link.
