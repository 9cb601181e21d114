# Bugs

Each entry says how a bug showed, what caused it, what was tried and what the fix cost. Version 0.3.0 is commit 492cd5f, which has most of them.

| Bug | What went wrong |
|---|---|
| [1](bug-1-two-histories-share-entry-ids.md) | Two histories of the log shared entry IDs |
| [2](bug-2-old-disk-forgets-added-edges.md) | An old disk went on alone in a fleet that had grown |
| [3](bug-3-stale-leader-skips-hold.md) | A leader that had been cut off took in empty disks with no hold |
| [4](bug-4-held-fleet-deletes-titles.md) | A held fleet deleted the last copies of a confirmed title |
| [5](bug-5-rollback-of-whole-machines.md) | A fleet whose machines were rolled back served with its bans lost |
| [6](bug-6-rot-in-a-running-log.md) | Rot in a running edge's log got a fresh checksum, or aborted the edge |
| [7](bug-7-stale-edge-admits-consoles.md) | An edge that had missed a withdrawal admitted new consoles |
| [8](bug-8-stale-edge-refuses-for-good.md) | An edge that had missed `publish` or `unrevoke` refused consoles for good |
| [9](bug-9-intact-title-called-lost.md) | A pause, or a lack of descriptors, made an intact title lost |
| [10](bug-10-removed-key-keeps-old-rights.md) | A token key that was removed and added again kept its old rights |
| [11](bug-11-drain-counts-unreadable-copies.md) | `drain` counted copies that could not be read |
| [12](bug-12-admins-read-an-old-catalogue.md) | `list`, `network show` and `token-key list` gave answers from before a confirmed change |
| [13](bug-13-healthy-while-serving-nobody.md) | `status` and `/health` looked well while nobody could be served |
| [14](bug-14-half-cut-leader-blocks-election.md) | A leader that kept one path stopped a connected majority from electing another |
| [15](bug-15-slow-disk-blocks-election.md) | With one slow disk, no leader was elected |
| [16](bug-16-drain-stops-the-fleet.md) | `drain` without `--force` stopped the fleet |
| [17](bug-17-stalled-log-silences-edge.md) | A stalled reader of its log silenced an edge that looked healthy |
| [18](bug-18-revoke-is-late-through-an-election.md) | `revoke` and the lockout were late when the leader froze |
| [19](bug-19-refounded-fleet-repeats-epoch-numbers.md) | A fleet that was restored with no backup repeated its epoch numbers |
| [20](bug-20-unrevoke-runs-out.md) | `unrevoke` failed for good after 1,048,576 consoles |
| [21](bug-21-refused-reschedule.md) | A `reschedule` that was refused ended an embargo |
| [22](bug-22-restore-with-two-admins.md) | With two admins, `restore` dropped bans and advised undoing newer ones |
| [23](bug-23-restore-loosens-key.md) | `restore` brought back a token key without its limits |
| [24](bug-24-record-ordered-by-clock.md) | The admin's clock ordered the record, so `restore` dropped a revocation |
| [25](bug-25-restore-believes-cut-off-edge.md) | `restore` believed a cut-off edge of the old history |
| [26](bug-26-admins-clock-decides-embargo.md) | The admin's clock decided embargoes |
| [27](bug-27-second-restore-drops-embargo.md) | A second restore dropped an embargo |
| [28](bug-28-restore-and-rotated-keys.md) | `restore` lost a key in rotation, and stopped at the last key |
| [29](bug-29-older-command-undoes-newer.md) | An older command undid a newer one, by a retry or through `restore` |
| [30](bug-30-url-publishes-wrong-bytes.md) | `publish` bound a name to an old download of a URL, or to half a file |
| [31](bug-31-upload-to-revoked-edge.md) | A named admin uploaded embargoed titles to a revoked edge |
| [32](bug-32-rounded-numbers.md) | `revoke` confirmed numbers that a spreadsheet had rounded |
| [33](bug-33-reinstall-keeps-old-folder.md) | Installing an edge's folder again kept the old one |
| [34](bug-34-secrets-in-the-wrong-place.md) | A URL's password was printed, and a named admin's folder came to sign tokens |
| [35](bug-35-restore-after-changed-edges.md) | After a change of edges, a restore could not be finished |
| [36](bug-36-replace-edge-shrinks-fleet.md) | `replace-edge` with another member's address shrank the fleet |
| [37](bug-37-folder-of-another-fleet.md) | An admin's folder from another fleet held a sound one |
| [38](bug-38-interrupted-commands.md) | Interrupted commands left no warning, or a wrong one |
| [39](bug-39-verify-passes-revoked.md) | `token-key verify` passed a revoked console |
| [40](bug-40-read-gives-old-version.md) | A read during a download gave the previous version's bytes |
| [41](bug-41-cut-and-regrown-file-verified.md) | `get` said "verified" of a file that had been cut and regrown |
| [42](bug-42-finished-sink-skips-check.md) | A download to a finished handle returned OK without looking |
| [43](bug-43-verified-copy-not-synced.md) | `get` called a copy verified without syncing it |
| [44](bug-44-replaced-file-loses-readers.md) | A replaced file lost its owner, group and ACL |
| [45](bug-45-progress-thrown-away.md) | A cancel or a power cut threw progress away |
| [46](bug-46-reserved-blocks-count-as-room.md) | Blocks kept for root counted as room |
| [47](bug-47-dead-rows-fill-disk.md) | Rows that were never freed filled the disk |
| [48](bug-48-no-scratch-space-ends-download.md) | A lack of scratch space ended a download that unicast could finish |
| [49](bug-49-storage-gets-blocks-twice.md) | An application's storage was opened twice, and got blocks twice |
| [50](bug-50-hotfix-takes-whole-title.md) | A hotfix fetched the whole title or more |
| [51](bug-51-unusable-path-refused-late.md) | A path that can't be replaced was refused only at the end |
| [52](bug-52-refused-joins.md) | Consoles that were refused a channel cancelled every block |
| [53](bug-53-slow-blocks.md) | A block that took over 20 s was never finished |
| [54](bug-54-lost-title-hangs.md) | A hotfix or a wanted range of a lost title hung with no event |
| [55](bug-55-silent-after-release.md) | A console that waited for a release was silent after it |
| [56](bug-56-tunnels-miss-live-edges.md) | A home that blocks UDP could not find the live edges |
| [57](bug-57-tunnel-after-address-change.md) | A console in a tunnel was silent for up to 22 s when its address changed |
| [58](bug-58-full-edge-drops-tunnels.md) | A full edge dropped tunnels with no refusal |
| [59](bug-59-unheard-layers.md) | A console whose firewall dropped multicast flooded its own line |
| [60](bug-60-names-looked-up-once.md) | The portable receiver looked a name up only once |
| [61](bug-61-bad-lines-jam-the-backbone.md) | A few bad lines closed the backbone to healthy homes |
| [62](bug-62-token-had-no-owner.md) | A good token was thrown away, expiry came unwarned, and renewals spun |
| [63](bug-63-loss-as-edges-die.md) | Heavy loss just as edges die gives over 10 s of silence |
| [64](bug-64-small-titles-starve.md) | Behind a unicast download, small titles and wanted ranges starved |
| [65](bug-65-titles-pass-the-cap.md) | Several titles together passed the application's cap |
| [66](bug-66-rests-no-edge-named.md) | A queued console rested for 15 s that no edge had named |
| [67](bug-67-relayed-home-not-told.md) | A home that a relay served was never told why it had no multicast |
| [68](bug-68-cache-kept-tickets.md) | The nginx cache served a revoked console late |
| [69](bug-69-gateway-asked-only-on-requests.md) | A gateway's response outlived a ban |
| [70](bug-70-gateway-took-delay-for-outage.md) | A gateway took a healthy fleet for an outage |
| [71](bug-71-gateway-served-other-sites.md) | The gateway served other sites' pages |
| [72](bug-72-gateway-kept-504.md) | The gateway answered 504 after an outage had ended |
| [73](bug-73-gateway-on-a-full-disk.md) | On a nearly full disk the gateway never evicted, or evicted for nothing |
| [74](bug-74-gateway-was-silent.md) | A busy gateway was silent where a 503 is promised |
| [75](bug-75-cleared-store.md) | The gateway did not start after its store was cleared |
| [76](bug-76-gateway-limits.md) | A stalled client was never cut off, and the store passed its size |
| [77](bug-77-relay-times.md) | A console was slow to reach its edge, and slow to return to a relay |
| [78](bug-78-relay-rates.md) | A relay overran the link below it, and its own rate |
| [79](bug-79-relay-status.md) | `status` was wrong about relays |
| [80](bug-80-made-up-refusals.md) | A waiting console made up refusals |
| [81](bug-81-lab-calls-unseen-lockout-tested.md) | The lab called a lockout tested and held that it never saw |
| [83](bug-83-confirming-what-was-not-meant.md) | `revoke` and `publish` confirmed what was not meant |
| [84](bug-84-second-fleet-and-lost-titles.md) | A second fleet's changes were lost, and a contradicted edge's titles are given up |
| [85](bug-85-lab-blames-the-product.md) | The lab blamed the product for a starved host |
| [86](bug-86-late-lockouts.md) | Lockouts of over 25 s, and packets under an old key |
| [87](bug-87-full-edge-drops-members.md) | An edge that its members filled stayed full, and dropped them |
| [88](bug-88-silences-and-sweeps.md) | The remaining silences, and 20,000 fresh seeds |
| [89](bug-89-trickle-of-multicast.md) | A trickle of multicast kept a console from unicast |
| [90](bug-90-hostile-seeds.md) | Hostile members seemed to slow an honest console up to four times |
| [91](bug-91-get-aborts.md) | `get` aborted under a limit on memory, and when standard error was full |
| [91](bug-91-quinn-assertion.md) | An assertion in quinn could kill a debug build of an edge |
| [92](bug-92-edge-misses-a-region.md) | An edge that reached only some regions read as healthy |
| [93](bug-93-test-of-a-clients-limit.md) | The test of a client's limit failed now and then |
| [94](bug-94-changed-fault-tests.md) | Fault tests were changed or removed after they failed |
| [95](bug-95-documents-contradict-each-other.md) | The documents contradicted each other in sixteen places |
| [100](bug-100-invited-console-loses-place.md) | At a full fleet, an admitted console was invited to a full edge and lost its place |
| [101](bug-101-paused-machine-never-heard.md) | An edge whose clock stood still, or was slewed, was never heard again |
| [102](bug-102-removed-edge-serves-withdrawn-title.md) | An edge that had just been removed served a withdrawn title |
| [103](bug-103-even-fleet-stuck-after-new-disk.md) | An even fleet with a majority up stopped after one disk was replaced |
| [104](bug-104-returning-edge-ignores-new-members.md) | A voter that was down while its peers were replaced never rejoined |
| [105](bug-105-fast-clock-shuts-founder-out.md) | One clock that was ahead shut out the first edge of a fleet that grew |
| [106](bug-106-unit-gives-up-on-late-disk.md) | The edge's unit gave up for good if its disk came late at boot |
| [107](bug-107-restored-title-called-replaced.md) | A title that was published again after a restore ended its downloads |
| [108](bug-108-revoked-admins-record.md) | A restore lost the bans of an admin who had since been revoked |
| [109](bug-109-returning-title-shares-groups.md) | A title that was brought back shared its multicast groups |
| [110](bug-110-restore-readmits-relay.md) | A restore readmitted a relay that had been dropped from the map |
| [111](bug-111-path-that-narrows.md) | A console whose path stopped carrying large UDP never tried HTTPS |
| [112](bug-112-publish-goes-round-the-proxy.md) | `publish` went round a proxy that it could not read |
| [113](bug-113-ipv6-url-through-a-proxy.md) | A URL with an IPv6 address can't be published through a proxy |
| [114](bug-114-message-limit-has-gaps.md) | The limit on messages had three gaps |
| [115](bug-115-relay-key-has-no-limit.md) | One relay's key could hold any number of connections |
| [116](bug-116-stopped-edges-clock-votes.md) | The wrong clock of a stopped edge still voted |
| [117](bug-117-download-outlives-its-token.md) | With two clocks in dispute, a download outlived its token |
| [118](bug-118-two-clocks-refuse-good-tokens.md) | With two clocks, one that is ahead refuses good tokens |
| [119](bug-119-status-calls-big-fleet-down.md) | With thousands of titles, `status` said that a healthy fleet could not serve |
| [120](bug-120-leads-in-recovery.md) | Four ways for recovery to stall or to repeat a number |
| [130](bug-130-slow-unrevoke-cancels-ban.md) | A slow `unrevoke` made a restore drop a newer ban |
| [131](bug-131-daily-list-outlives-unrevoke.md) | A console in a daily list of bans was revoked again with no advice |
| [132](bug-132-restore-makes-overtaken-revoke.md) | A restore made a `revoke` that had failed as overtaken |
| [133](bug-133-old-record-hides-release.md) | A record of 0.3 brought back a lifted embargo with no word |
| [134](bug-134-second-restore-advises-loose-key.md) | A second restore advised a key's older, looser settings |
| [135](bug-135-read-only-folder-cant-publish.md) | A read-only folder could not publish once a certificate was revoked |
| [136](bug-136-restore-removes-only-key.md) | `restore` removed a sound fleet's only token key |
| [137](bug-137-unsent-revoke-undoes-unrevoke.md) | A `revoke` that had reached no edge undid a newer `unrevoke` |
| [140](bug-140-check-deletes-next-version.md) | A check of the installed version deleted the partial download of the next |
| [170](bug-170-gateway-at-a-full-fleet.md) | At a full fleet, a gateway served a withdrawn title |
| [172](bug-172-questions-in-one-queue.md) | A burst of unknown names cut a running response |
| [173](bug-173-look-ups-forgot-their-tunnel.md) | Stored titles failed in a home that blocks UDP |
| [200](bug-200-paused-clock-had-two-votes.md) | With an edge down, a paused or slewed clock ruled its own edge |
| [201](bug-201-old-disk-with-old-config.md) | An old disk with a config as old went on alone |
| [202](bug-202-unchecked-or-unmounted-copy-is-lost.md) | A title was lost while its copy was unchecked or its disk was not mounted |
| [203](bug-203-stray-call-blocks-founding.md) | One call from a removed edge blocked founding for good |
| [204](bug-204-ipv6-groups-recur.md) | Titles shared IPv6 groups in a fleet with over 4,095 of them |
| [205](bug-205-one-clock-step-holds-fleet.md) | One clock's step held a fleet that had an edge down |
| [206](bug-206-needless-era.md) | A leader that had just dropped its anchor started a needless era |
| [207](bug-207-left-out-edge-wins-a-restart.md) | An edge that was left out under a fast clock took over when every edge restarted |
| [208](bug-208-fast-clocks-expire-edges-for-good.md) | Two fast clocks of nine left edges expired until they restarted |
| [220](bug-220-receipts-after-a-resume.md) | A fleet that went back to before a `--resume` ignored later receipts |
| [221](bug-221-interrupted-ban-in-a-held-fleet.md) | In a held fleet, `restore` made an interrupted ban that had been lifted since |
| [222](bug-222-resume-without-a-folder.md) | `restore --resume` could not tell that an admin's folder was never shown |
| [223](bug-223-paused-publish.md) | A paused `publish` confirmed a title that no edge had |
| [224](bug-224-shared-key-changes-its-name.md) | After a restore, a shared key escaped its removal |
| [225](bug-225-restore-stuck-at-the-limit.md) | A restore could not be finished past the limit on revocations |
| [226](bug-226-remarks-on-a-full-disk.md) | `revoke` revoked nobody when its standard error was a full disk |
| [227](bug-227-snapshot-stops-an-old-edge.md) | In an upgrade, a snapshot from 0.4 stopped an edge of 0.3 |
| [228](bug-228-interrupted-map-warning.md) | The warning of an interrupted `network set` outlasted its repeat |
| [229](bug-229-old-bans-shared-a-mark.md) | A second restore dropped an embargo that 0.3 had recorded |
| [230](bug-230-status-during-an-upgrade.md) | `status` said that a fleet could not serve during its upgrade |
| [240](bug-240-rows-go-before-blocks-are-synced.md) | Rows went before their blocks were synced |
| [241](bug-241-copies-of-blocks-fill-the-disk.md) | Copies of blocks filled a disk that the title fitted |
| [242](bug-242-silent-while-decoding.md) | A console that was short of CPU went silent while it decoded |
| [243](bug-243-waiting-console-loses-its-place.md) | A console that had waited for a release lost its place |
| [244](bug-244-edge-aborts-under-memory-limit.md) | An edge aborted under a limit on its memory |
| [245](bug-245-mapped-copy-verified-from-memory.md) | A mapped file was verified from memory |
| [246](bug-246-rows-go-though-sink-did-not-finish.md) | Rows went though the sink had not finished |
| [247](bug-247-working-files-permissions.md) | The working files had the wrong permissions, in three ways |
| [248](bug-248-own-storage-fills-its-disk.md) | An application's storage filled a disk that its title fitted, in two ways |
| [249](bug-249-dropped-relay-still-named.md) | A relay was named just after the map had dropped it |
| [250](bug-250-empty-files-of-a-killed-wait.md) | The empty files of a killed wait kept their private mode |
| [251](bug-251-storage-that-reserves-its-room.md) | Temporary rows went, or stayed, wrongly for a storage that reserves its room |
| [252](bug-252-rows-go-before-a-retried-finish.md) | Rows went before a retried `finish` |
| [253](bug-253-public-acl-outside-the-group.md) | A public file with an ACL was refused to a user outside its group |
| [260](bug-260-queue-counted-probes.md) | A console that queued timed its haste by counting probes |
| [261](bug-261-small-mtu.md) | A home with an MTU of 1,280 got nothing |
| [262](bug-262-tunnels-to-frozen-edges.md) | A console tried tunnels to frozen edges before the one that had answered |
| [263](bug-263-rejected-edge-never-tried-again.md) | An edge whose certificate was once refused was never tried again |
| [264](bug-264-ranges-wait-for-the-first-climb.md) | Wanted ranges waited for the first climb to end |
| [265](bug-265-edge-dies-before-it-answers-a-check.md) | A waiting console missed an edge that died before it answered |
| [266](bug-266-ranges-wait-at-a-stale-edge.md) | A member's wanted ranges waited at an edge that was cut off |
| [267](bug-267-one-downloads-cap-slows-the-others.md) | One download's own cap slows the others |
| [280](bug-280-slice-waited-twice.md) | A cache's second client heard nothing for 10 s |
| [281](bug-281-dead-edge-cut-stored-titles.md) | One dead edge made a busy gateway cut its responses |
| [282](bug-282-next-titles-token.md) | The next title's token cut a gateway's response |
| [283](bug-283-full-fleet-got-504.md) | A gateway called a full fleet unreachable |
| [284](bug-284-old-tokens-hid-403.md) | Old tokens turned a gateway's 403 into "too many titles" |
| [285](bug-285-ban-missed-queued-chunks.md) | A ban missed what a gateway had queued for a slow client |
| [286](bug-286-tokens-were-matched-to-titles-by-trial.md) | A gateway found each title's token by trial |
| [287](bug-287-slice-beside-another-title-gets-503.md) | A slice gets 503 while another title downloads |
| [300](bug-300-late-relay-idles-its-port.md) | A relay that ran late left its port idle, and the plan was five times too low |
| [301](bug-301-crowd-starves-relays-consoles.md) | A crowd that dialled a busy relay starved its consoles |
| [302](bug-302-late-console-keeps-dead-relay.md) | A console that was always late never left a dead relay |
| [303](bug-303-slow-line-keeps-changing-source.md) | A console on a very slow line keeps changing source |
| [320](bug-320-one-memory-settled-the-time.md) | One machine's memory settled the time in favour of its own clock |
| [321](bug-321-fleet-time-from-a-paused-edge.md) | The fleet took its time from one edge that had been paused or slewed |
| [322](bug-322-leader-that-cant-be-called.md) | A leader that could call the others, but not be called, stopped the fleet |
| [323](bug-323-three-restores-that-did-not-finish.md) | Three restores did not finish, or left the backup unused |
| [324](bug-324-paused-drain.md) | A `drain` that was paused acted on locks that had lapsed |
| [325](bug-325-revocations-outgrow-disk-and-memory.md) | Many revocations outgrew the edges' disks and memory |
| [326](bug-326-snapshot-never-crosses-a-slow-link.md) | A large snapshot never crossed a slow link |
| [340](bug-340-without-the-owners-folder.md) | `--without admin` silently gave up every other admin's bans |
| [341](bug-341-copy-of-the-fleets-folder.md) | A copy of the fleet's folder resumed without the other admins |
| [342](bug-342-admin-revoked-under-0-3.md) | `--resume` did not wait for an admin who was revoked under 0.3 |
| [343](bug-343-renewal-strands-a-backup.md) | Renewing certificates made the backup of a replaced edge useless |
| [344](bug-344-new-fleet-takes-old-log.md) | A new fleet on the old hosts took the old fleet's log |
| [345](bug-345-new-edge-loses-settings.md) | A new edge did not get the fleet's settings |
| [346](bug-346-killed-while-writing-an-intent.md) | A command that was killed while it wrote its intent left no warning |
| [347](bug-347-fleet-grown-under-0-1.md) | A fleet that grew under 0.1 could not start from empty disks |
| [348](bug-348-held-fleet-refuses-remove-edge.md) | A held fleet refused the `remove-edge` that `restore` had listed |
| [349](bug-349-up-waits-in-silence.md) | `up` waited in silence for edges that could not start |
| [350](bug-350-bad-disk-blocks-publish.md) | One edge's bad disk made `publish` fail |
| [351](bug-351-what-wider-histories-found.md) | Six faults that wider random histories found |
| [352](bug-352-advice-about-edges.md) | `restore` gave incomplete advice about edges |
| [355](bug-355-takeover-frees-a-withdrawn-name.md) | Revoking an admin freed the name of a title that was withdrawn and lost |
| [356](bug-356-takeover-confirms-an-interrupted-publish.md) | Revoking an admin recorded her interrupted publish as confirmed |
| [357](bug-357-lost-takeover-drops-a-new-relay.md) | A lost takeover drops a relay that was added after the loss |
| [360](bug-360-silent-under-a-cap.md) | A download was silent while it waited for its turn or its cap |
| [361](bug-361-emptied-partial-file.md) | An emptied partial file cost all of its rows |
| [362](bug-362-labels-and-special-bits.md) | A replaced file lost its label, some kinds of ACL, and part of its mode |
| [363](bug-363-limit-on-processes.md) | `get` panicked under a limit on processes |
| [364](bug-364-slow-open-hides-expiry.md) | A token ran out while the old file was being read |
| [380](bug-380-breaker-trips-for-ever.md) | A line that could not carry the lowest layer tripped its breaker for ever |
| [381](bug-381-udp-fails-upstream-only.md) | Homes whose UDP failed only on the way up went without data for a minute |
| [382](bug-382-collapsed-links.md) | Silence on links that collapse |
| [383](bug-383-forgery-after-a-gap.md) | A late forgery could pass just after a console joined again |
| [384](bug-384-bad-certificate-over-tcp.md) | A home that blocks UDP heard "no edge answers" when a certificate had expired |
| [385](bug-385-rival-taken-to-have-ended.md) | A console took another download to have ended, and then took its share |
| [386](bug-386-trickle-waits-for-its-test.md) | A home that caps multicast to a trickle could go minutes without unicast |
| [400](bug-400-cleared-store-cut-responses.md) | Clearing a gateway's store cut its responses |
| [401](bug-401-lacked-titles-took-every-question.md) | Titles that an edge lacked took all of a gateway's questions |
| [402](bug-402-slow-edge-kept-the-questions.md) | A slow edge kept a gateway's questions |
| [403](bug-403-twins-expired-token.md) | One name's expired token cut the response of another |
| [404](bug-404-next-token-doubled-the-questions.md) | Another title's token doubled the cost of every question |
| [405](bug-405-deleted-title-kept-the-disk-full.md) | A deleted title kept a gateway's disk full |
| [406](bug-406-title-was-evicted-between-slices.md) | A title was evicted between two of its slices |
| [407](bug-407-outage-was-dated-late.md) | A gateway that was downloading dated an outage late |
| [420](bug-420-keys-came-under-10-s-early.md) | Members got keys under 10 s early |
| [421](bug-421-stale-edge-voids-a-revocation.md) | An edge that had missed an `unrevoke` voided the next `revoke` |
| [422](bug-422-long-lists-choke-the-log.md) | Long lists of revocations choked the log |
| [423](bug-423-bad-disk-puts-off-a-hold.md) | An edge with a bad disk put off a hold for ever |
| [424](bug-424-left-out-edge-stops-the-others.md) | An edge that was left out can stop the others |
| [440](bug-440-check-refuses-a-changed-fleets-edges.md) | No edge started under systemd after the edges had changed |
| [441](bug-441-given-up-folder-is-retired-unshown.md) | A ban that was shown late was lost by the next restore |
| [442](bug-442-folder-whose-edges-are-gone.md) | A folder was of little use once most of its edges were gone |
| [443](bug-443-huge-fastest-line.md) | An absurd `fastest_line` made edges overflow |
| [444](bug-444-takeover-forgets-lifts.md) | A restore gives no advice on a ban that a revoked admin had lifted |
| [445](bug-445-interrupted-revocation-is-dropped.md) | `restore` dropped part of an interrupted revocation in silence |
| [460](bug-460-rows-go-on-a-guess.md) | A title that could not fit cost every paused title its rows |
| [461](bug-461-resume-finds-its-rows-locked.md) | A download could lose its rows to another that only looked at them |
| [480](bug-480-refusals-wait-in-a-tunnel.md) | On a slow line, refusals wait in the tunnel for over 10 s |
| [481](bug-481-capped-home-trips-its-breaker.md) | A home that caps multicast can lose its unicast for a while |
| [500](bug-500-paused-cache-lost-its-title.md) | A cache with a slow client lost its title |
| [501](bug-501-refused-renewal-was-never-shown-again.md) | A renewal that came before its key was never shown again |
| [502](bug-502-escaped-title-dropped-a-wide-token.md) | A token for a title with an accent dropped the token for all others |
| [503](bug-503-request-overtook-its-token.md) | A request overtook its token |
| [504](bug-504-end-of-outage-cut-responses.md) | The end of an outage cut responses that had outlasted it |
| [505](bug-505-early-renewal-doubled-the-questions.md) | An early renewal doubled the cost of every question |
| [506](bug-506-restarted-relay-forgot-its-edges.md) | A restarted relay forgot the fleet's new edges |
| [507](bug-507-served-gateway-took-itself-for-cut-off.md) | A gateway that an edge was serving took itself for cut off |
| [508](bug-508-download-ignored-a-later-acceptance.md) | A download ignored a later acceptance of its token |
| [509](bug-509-short-want-crawled-beside-long-one.md) | One wanted byte waited for another title's long range |
| [600](bug-600-lost-title-served-for-the-next.md) | A name gave the bytes of a title whose publish was lost |
| [601](bug-601-verified-from-the-cache.md) | A file was called verified from the page cache |
| [602](bug-602-get-wrote-in-place-unasked.md) | A plain `get` left a file as neither version |
| [603](bug-603-index-replaced-a-file.md) | A build's index replaced a file |
| [604](bug-604-in-place-trusted-its-first-look.md) | An update in place changed a file that was in use, and kept no progress |
| [605](bug-605-users-file-taken-for-a-partial.md) | A download destroyed a user's file named like a working file |
| [606](bug-606-downloads-outgrew-their-memory.md) | Downloads aborted under the documented limits on memory |
| [607](bug-607-held-decode-kept-a-wanted-range.md) | A wanted range never came on a slow disk |
| [608](bug-608-unsynced-rows-had-no-bound.md) | A power cut on a slow disk cost most of a download |
| [609](bug-609-periodic-loss-filled-a-region.md) | Periodic loss threw a generation away |
| [610](bug-610-application-waited-for-the-disk.md) | The application heard nothing, or could not read, while the disk was busy |
| [611](bug-611-rows-kept-or-deleted-wrongly.md) | Rows were deleted, kept or missed for the wrong download |
| [612](bug-612-early-read-back.md) | The early read-back missed late rot, and its lease hung other programs |
| [613](bug-613-folder-that-cannot-be-listed.md) | A download failed in a folder that can't be listed |
| [614](bug-614-silent-while-a-write-hung.md) | No event came while a sink's write hung |
| [615](bug-615-c-library-ignored-a-limit-on-memory.md) | The C library began downloads that a limit on memory had no room for |
| [650](bug-650-add-on-deleted-the-game.md) | An add-on deleted the game that it was installed into |
| [651](bug-651-stale-record-deleted-saves.md) | A record that had outlived its folder deleted the player's files |
| [652](bug-652-guess-overwrote-a-save.md) | A copied folder was taken for the wrong build, and lost a save |
| [653](bug-653-rollback-deleted-a-save.md) | A rollback deleted a save |
| [654](bug-654-repair-wiped-a-save.md) | Every run wiped a save that had begun as a file of the build |
| [655](bug-655-update-acted-on-an-old-look.md) | An update zeroed a file outside the folder, and wiped a save made during the download |
| [656](bug-656-resume-overwrote-a-mod.md) | An update that resumed overwrote a file that was added after its kill |
| [657](bug-657-builds-on-the-way-were-installed.md) | Each build on a route of patches was installed in turn |
| [658](bug-658-outage-broke-the-game.md) | An update with no patch ruined the old build before the new one had come |
| [659](bug-659-unreadable-journal-was-deleted.md) | One failed read deleted the journal |
| [660](bug-660-journal-was-a-trap.md) | A mount, a second user or a reserved name left a journal that no run could finish |
| [661](bug-661-disk-filled-under-the-journal.md) | An update beside a backup filled the disk after it had ruined the old build |
| [662](bug-662-sandboxed-game-was-not-seen.md) | A game in a sandbox was updated while it ran |
| [663](bug-663-folder-was-verified-from-the-cache.md) | A folder was called verified though the disk did not hold it |
| [664](bug-664-patch-of-another-fleet.md) | A rollback always failed if the record named a patch that the fleet never had |
| [665](bug-665-disk-full-named-the-wrong-amount.md) | A full disk was said to need the whole download |
| [666](bug-666-journal-was-hidden.md) | A player could not see the journal of an updater that ran as another user |
| [667](bug-667-read-only-folder-stopped-updates.md) | A mod in a read-only folder stopped every update |
| [668](bug-668-own-file-was-in-the-way.md) | On exFAT, a build's own file was said to belong to no build |
| [669](bug-669-preload-was-not-used.md) | A preload was thrown away, or left most of the download for the release |
| [670](bug-670-each-part-started-with-one-token.md) | A refused renewal or an expiry ended an update between its parts |
| [671](bug-671-moved-folder-was-not-rolled-back.md) | A folder that had moved without its record was not rolled back exactly |
| [672](bug-672-product-code-passed-for-a-version.md) | A game deleted another whose name differed only in a number |
| [673](bug-673-sparse-save-under-an-old-journal.md) | A sparse save was taken for a pack that 0.5 had half freed |
| [674](bug-674-rename-replaced-a-new-file.md) | On FUSE and NFS, a rename replaced a file that had just been made |
| [675](bug-675-long-save-was-repaired.md) | A save that had grown past 64 MiB was wiped as damage |
| [676](bug-676-preload-deleted-an-unfinished-update.md) | A preload deleted the bytes of an update that had begun |
| [677](bug-677-overtaken-preload-stayed.md) | A preload that a later build had overtaken stayed on the disk |
| [678](bug-678-old-folder-was-refused-its-branch.md) | A folder that 0.5 installed was refused its branch's next build |
| [679](bug-679-declared-build-could-not-return.md) | A withdrawn build with `--from` could not come back on edges of 0.5 |
| [680](bug-680-moved-folder-forgot-its-kin.md) | A folder that had moved without its record was refused a declared version |
| [700](bug-700-parts-outlive-their-build.md) | A build's parts were served after its withdrawal, or kept another release time |
| [701](bug-701-confirmed-rollback-is-lost.md) | A confirmed rollback was undone by a move that was scheduled just after it |
| [702](bug-702-skipped-edits.md) | A command that looked needless wrote nothing, and an older one then won |
| [703](bug-703-back-twice.md) | `branch back` asked to be run again, and then went back twice |
| [704](bug-704-a-move-lifts-an-embargo.md) | Scheduling a move for tomorrow released the build at once |
| [705](bug-705-hold-is-ignored.md) | `--hold` was ignored for a name that had been published |
| [706](bug-706-move-to-a-withdrawn-build.md) | A branch moved to a withdrawn build, and a launch that was called off still released one |
| [707](bug-707-plain-patch-to-a-preload.md) | A hotfix gave live players the coming preload unencrypted |
| [708](bug-708-preview-gives-the-key.md) | A preview gave away its preload's key |
| [709](bug-709-put-off-preload.md) | Putting off a released preload stopped none of its downloads |
| [710](bug-710-build-cannot-come-back.md) | A lost, withdrawn or interrupted build could not be published again |
| [711](bug-711-half-written-folder.md) | `publish` listed half of a file, and a folder's `.git` |
| [712](bug-712-keys-in-other-forms.md) | Private keys in plain files were published |
| [713](bug-713-open-spool.md) | Other users could read the spool, and one without permissions gave useless patches |
| [714](bug-714-studios-mix.md) | One studio's builds reached another |
| [715](bug-715-last-token-key.md) | The only token key in effect could be removed during an outage |
| [716](bug-716-bans-wait-for-one-edge.md) | `withdraw`, `reschedule` and `token-key remove` waited for an edge that was cut off |
| [717](bug-717-status-waits-for-a-preload.md) | `status --wait` waited for a relay to fetch a preload's index |
| [718](bug-718-no-patch-from-the-newest.md) | There was no patch from a build that had been published with `--no-patches` |
| [719](bug-719-putting-off-undoes-a-withdrawal.md) | Putting a title off defeated a withdrawal that voters brought back |
| [720](bug-720-commands-with-no-order.md) | Seven seeds in which a studio's commands had no order |
| [721](bug-721-build-of-an-outage-goes-out-early.md) | A build that was published in an outage went out early |
| [722](bug-722-called-off-move-cuts-an-embargo-short.md) | A move that was called off cut an embargo short |
| [723](bug-723-half-confirmed-backlog.md) | A move that had been taken back was made when half of a backlog was confirmed |
| [724](bug-724-half-a-move-in-the-list.md) | `branch list` showed half of a move |
| [725](bug-725-patches-stay-withdrawn.md) | Patches stayed withdrawn though both of their builds were back |
| [726](bug-726-refused-preload-spoils-a-build.md) | A preload that lost a race spoiled the build that won |
| [727](bug-727-hold-with-no-warning.md) | A hold that a branch defeated gave no warning |
| [728](bug-728-keys-in-more-compressed-forms.md) | `publish` missed keys in zlib, xz, bzip2 and LZ4 data |
| [750](bug-750-founder-listens.md) | A restored first edge started alone, and served banned consoles |
| [751](bug-751-removed-edge.md) | A removed edge started a second history |
| [752](bug-752-lost-publishes.md) | A voter that returned dropped a confirmed publish, and repeated a withdrawal that had been undone |
| [753](bug-753-damaged-copy.md) | Damage to a copy of the history passed for its end, and was never looked for |
| [754](bug-754-minority-of-clocks.md) | Two wrong clocks of five released a title and prolonged a token |
| [755](bug-755-read-is-no-write.md) | Edges took a read of the archive for proof that they could write it |
| [756](bug-756-no-voter-left.md) | `continue-without` failed when no voter was left, and took an edge that never existed |
| [757](bug-757-epochs-after-a-restore.md) | A restored fleet used its epoch numbers again, and running downloads hung |
| [758](bug-758-clock-step.md) | A step of the wall clocks stopped a fleet whose archive was down |
| [759](bug-759-half-cut-edge.md) | An edge that was cut off from the leader alone went on sending a withdrawn title |
| [760](bug-760-slow-deletion.md) | Edges that were deleting slowly destroyed titles that had been published again |
| [761](bug-761-guard-and-waiting-changes.md) | `drain` and removals overlooked changes that waited for the archive |
| [762](bug-762-edge-that-only-votes.md) | An edge that only votes never became ready, took room for titles, and vouched for nobody |
| [763](bug-763-unmarked-archives.md) | Four ways of moving an archive left the old one unmarked |
| [764](bug-764-following-marks.md) | Seeding lost bans or stranded the fleet after two moves or a race |
| [765](bug-765-folder-archives.md) | A folder archive did not outlast a hung mount, a distant one, or the superuser |
| [766](bug-766-bucket-starts.md) | A folder marker, a damaged ID, a wrong clock or a long history stopped or slowed a start |
| [767](bug-767-older-grant.md) | Seeding from the older of two histories dropped a ban of the newer |
| [768](bug-768-slow-starts.md) | A long list or a restart of the archive's machine held up a start |
| [769](bug-769-backlog.md) | A leader confirmed nothing of a backlog until it had written all of it |
| [770](bug-770-founder-ignored-a-removed-edge.md) | A founder ignored a removed edge that had the later history |
| [771](bug-771-older-withdrawal-beat-a-later-publish.md) | Seeding from an older history deleted a title that the newer had published again |
| [772](bug-772-moves-refused-and-misadvised.md) | A second move was refused, and a move in a mixed fleet advised an outage |
| [773](bug-773-old-damaged-batch.md) | A damaged batch stopped a cold start, however old it was |
| [774](bug-774-histories-ordered-by-a-guess.md) | An old `unrevoke` undid a newer ban, if the older history had a seeding in it |
| [775](bug-775-reused-edge-number.md) | An edge brought back no ban once its number had gone to another machine |
| [776](bug-776-vote-without-the-archive.md) | An edge that could not read the archive got a vote, and nothing was confirmed any more |
| [777](bug-777-only-a-removed-voter-left.md) | `continue-without` left only a voter that was being removed |
| [778](bug-778-edge-cut-from-the-leader.md) | An edge that reached every voter but the leader served nobody |
| [779](bug-779-download-hangs-when-numbers-fall.md) | A running download hung after a restore that made epoch numbers fall |
| [780](bug-780-move-with-no-voter-to-spare.md) | After a move, a fleet with no voter to spare stopped from its first restart until its last |
| [781](bug-781-stale-folder-moved-the-archive-back.md) | A folder that had missed a move could move the archive back unasked |
| [782](bug-782-three-that-stay-open.md) | Three faults of the fleet that stay open |
| [783](bug-783-excuses-of-the-fleets-seeds.md) | The fleet's tests excused more than the manual does |
| [820](bug-820-folder-misses-lost-changes.md) | The fleet's folder did not always show that the fleet had lost changes |
| [821](bug-821-folder-as-second-truth.md) | Commands trusted a folder's old list of edges |
| [822](bug-822-root-shuts-the-owner-out.md) | One command as root shut a folder's owner out |
| [823](bug-823-replacement-loses-settings.md) | A new edge lost its role, its site or its settings |
| [824](bug-824-false-health.md) | `status` and `watch` called a fleet well that could serve nobody |
| [825](bug-825-second-migration-drops-bans.md) | A second try at an upgrade dropped bans, and exited 0 |
| [826](bug-826-migration-takes-a-stale-log.md) | `migrate` preferred a dead edge's stale log |
| [827](bug-827-migration-frees-reserved-names.md) | `migrate` forgot an embargo, or refused a fleet for good |
| [828](bug-828-migration-gives-votes-to-absent-edges.md) | A migrated fleet could not start, or could not be seeded |
| [829](bug-829-up-migrates-unasked.md) | `up` migrated an old backup without being asked |
| [830](bug-830-killed-init.md) | A killed `init` left a fleet without its settings |
| [831](bug-831-archive-named-like-a-server.md) | An archive moved to a folder that was named like a server |
| [832](bug-832-old-title-cannot-come-back.md) | A withdrawn title of 0.2 could not come back |
| [833](bug-833-revoked-holder-keeps-a-key.md) | Revoking a holder left it a good certificate |
| [834](bug-834-superseded-revokes-the-newer.md) | `--superseded` revoked a holder's newest or only certificate |
| [835](bug-835-revoked-studio-downloads.md) | A revoked studio went on downloading an unreleased title |
| [836](bug-836-archive-server-forgets-a-revocation.md) | The archive's server forgot a revoked certificate |
| [837](bug-837-interrupted-list-gives-no-warning.md) | An interrupted list of revocations left no warning |
| [838](bug-838-good-downloads-count-as-failed.md) | Downloads that had what they wanted counted as failed |
| [839](bug-839-failed-crowd-is-not-counted.md) | A crowd that failed was not counted, and some counts were never taken back |
| [840](bug-840-dead-region-shown-as-receiving.md) | A region that was cut off was shown as receiving |
| [841](bug-841-alerts-miss-outages.md) | Two alerts stayed quiet in outages |
| [842](bug-842-unit-and-package.md) | An edge's unit hung on a dead mount, and the package lacked what buckets need |
| [843](bug-843-counts-die-with-an-edge.md) | Counts of downloads died with an edge or its disk |
| [844](bug-844-issue-admin-gives-a-revoked-certificate.md) | `issue-admin` replaced a good key with a revoked one |
| [845](bug-845-migration-from-old-copies-drops-a-ban.md) | A migration from old copies of the logs dropped a ban |
| [846](bug-846-fleet-without-a-token-key-reads-as-ready.md) | A fleet that trusted no token key read as ready |
| [847](bug-847-watch-misses-lost-changes.md) | `watch` showed nothing to do for a fleet that had lost changes |
| [848](bug-848-forced-revocation-exits-0.md) | A forced revocation exited 0, though nothing had confirmed it |
| [849](bug-849-stale-folder-issues-a-revoked-certificate.md) | An old copy of the fleet's folder issued a certificate that was revoked already |
| [850](bug-850-removed-edges-counts-leave.md) | A removed edge's counts left with it |
| [870](bug-870-grace-for-downloads-that-never-began.md) | An expired token started a download |
| [871](bug-871-gateway-lends-tokens.md) | A gateway lent one client's token to another |
| [872](bug-872-woken-gateway-serves-a-withdrawn-title.md) | A gateway that woke from a pause served a withdrawn title |
| [873](bug-873-wait-gives-up-on-an-expired-token.md) | `get --wait` gave up on an expired token |
| [874](bug-874-each-miss-had-its-own-download.md) | Responses that missed a gateway's store were silent or cut |
| [875](bug-875-bad-disk-stops-a-gateway.md) | A bad disk silenced a gateway, or failed requests that did not need it |
| [876](bug-876-gateway-serves-a-builds-index.md) | A gateway answered a build's name with its index |
| [877](bug-877-relay-deletes-its-most-needed-title.md) | A full relay deleted the title that it needed most |
| [878](bug-878-copies-hold-a-download-still.md) | Copies of old packets held a download still |
| [879](bug-879-woken-repeater-sends-to-nobody.md) | A repeater that woke from a pause sent to a console that had gone |
| [880](bug-880-ipv6-data-with-no-checksum.md) | A console heard nothing from a repeater that sends no checksums |
| [881](bug-881-gateway-never-finishes-a-check.md) | A gateway never finished checking a stored title |
| [882](bug-882-in-place-refuses-a-long-name.md) | `get --in-place` refused a long name |
| [883](bug-883-one-full-disk-refused-a-list.md) | One full disk and a busy voter got a list of bans refused |
| [884](bug-884-seeding-dropped-a-repeated-list.md) | Mending a restore dropped a ban that was part of a repeated list |
| [885](bug-885-edge-that-cannot-start-blocks-bans.md) | An edge that could not start blocked every ban |
| [886](bug-886-slow-callback-fails-a-publish.md) | A slow report of progress failed a publish |
| [887](bug-887-script-dates-keys-late.md) | A test of lockout dated keys by when it read them |
| [888](bug-888-strangers-revoked-token.md) | Another identity's revoked token ended a download |
| [889](bug-889-gateways-grace.md) | A gateway gave the grace to the wrong clients |
| [890](bug-890-relay-counts-its-blocks-twice.md) | A relay with enough room filled by unicast |
| [891](bug-891-title-in-memory-stalls.md) | A title that a gateway served through memory all but stopped |
| [892](bug-892-anycast-repeater-is-shunned.md) | A console gave up an anycast repeater for good |
| [893](bug-893-rotten-block-cuts-its-response.md) | A rotten block cut the response that read it |
| [894](bug-894-ninth-token-drops-the-first.md) | A gateway dropped a title's token after eight more were written |
| [895](bug-895-memory-takes-another-names-blocks.md) | A gateway's memory went by another name's block size |
| [900](bug-900-lists-stop-every-limited-edge.md) | Lists that raced stopped every edge with a limit on memory |
| [901](bug-901-repeated-list-aborts-edges.md) | A list that was revoked daily aborted limited edges |
| [902](bug-902-list-fills-the-disks.md) | A long list filled the disks, and then nothing could be withdrawn |
| [903](bug-903-small-edge-aborts-on-a-large-history.md) | An edge that was too small for the history aborted with no reason |
| [904](bug-904-list-never-passes-a-slow-uplink.md) | A list never passed a slow uplink |
| [905](bug-905-lost-titles-stop-all-multicast.md) | 64 lost titles stopped all multicast |
| [906](bug-906-pass-holder-hears-no-ban.md) | A console with only a key pass never heard of its ban |
| [907](bug-907-studios-revocation-voids-passes.md) | Revoking a studio stopped consoles that had only key passes |
| [908](bug-908-pass-holders-ignore-the-map.md) | Consoles with only key passes ignored a lower map |
| [909](bug-909-new-map-floods-a-link.md) | A new map flooded a full link |
| [910](bug-910-joins-were-refused-last.md) | An edge that was out of CPU took joins, and sent keys too late |
| [911](bug-911-lone-edge-is-found-late.md) | The one edge of 24 that ran was found late through loss |
| [912](bug-912-an-estimate-stopped-edges.md) | Edges stopped for an estimate, with memory to spare |
| [913](bug-913-dead-edge-blocks-bans.md) | An edge that could not start blocked every ban |
| [914](bug-914-refused-indexes-were-offered-for-ever.md) | Indexes that found no room were offered for ever |
| [915](bug-915-crowd-and-history-counted-the-same-memory.md) | An edge's crowd and its history each counted all of its spare memory |
| [916](bug-916-pass-holder-cannot-finish.md) | A member with only a key pass could not finish in a full fleet |
| [917](bug-917-refusals-waited-for-the-window.md) | Five consoles that shared 200 kbit/s could hear nothing for over 10 s |
| [918](bug-918-probes-ignored-the-edge-that-had-answered.md) | Heavy loss as edges die, a second try |
| [919](bug-919-busy-homes-cut-a-backbone.md) | Three busy homes cut a healthy backbone |
| [920](bug-920-list-under-an-old-leader-stops-edges.md) | While 0.5 led, a list stopped upgraded edges in control groups |
| [942](bug-942-branch-token-outlasts-a-rollback.md) | A branch's token went on getting a build that the branch had left |
| [943](bug-943-what-the-fleets-fixes-left.md) | What the fixes to rollbacks, detours and moves left open |
| [947](bug-947-moved-disk-counts-twice.md) | An edge that took over another's disk counted its downloads again |
| [949](bug-949-repeated-forced-revocation.md) | A forced revocation that had exited 3 exited 1 when it was run again |
| [950](bug-950-a-burst-keeps-a-link-cut.md) | Bursts of loss on one home's line kept a link cut long after its trouble |
| [951](bug-951-tcp-share-of-a-short-queue.md) | A download from a near server was left a third of a short queue's line |
| [952](bug-952-stop-just-after-a-join.md) | A download that was stopped just after a join kept that group |
| [953](bug-953-returning-changes.md) | An edge brought back changes other than as they were meant |
| [958](bug-958-voters-copies.md) | `drain` counted copies that no edge can fetch |
| [959](bug-959-commands-that-are-run-again.md) | Three commands on keys and certificates that exited 0 wrongly |
| [980](bug-980-head-with-no-body.md) | A gateway sends a head, and then no byte for over 10 s |
| [981](bug-981-audit-excused-too-much.md) | The audit excused more than the manual does |
| [1000](bug-1000-one-rule-for-a-backlog.md) | What a branch gives while its changes wait for the archive |
| [1001](bug-1001-timed-rollback-left-its-builds.md) | A rollback that was set for later left its builds on the branch |
| [1002](bug-1002-dropped-relay-in-an-outage.md) | A relay that the map had dropped got titles while the archive was down |
| [1003](bug-1003-keys-in-7z-and-bare-deflate.md) | `publish` missed keys in 7z archives and in deflate streams with no header |
| [1004](bug-1004-studio-is-told-of-anothers-file.md) | A studio was told that another had published its file |
| [1005](bug-1005-tunnel-to-an-ipv6-address.md) | A URL with an IPv6 address could not be published through a proxy |
| [1006](bug-1006-withdrawing-a-branch.md) | `withdraw` of a branch's name exited 0 |
| [1007](bug-1007-four-faults-of-publishing-that-stay.md) | Four faults of publishing that stay open |
| [1030](bug-1030-ban-at-a-clone.md) | Edges missed a ban for 3 s after their clones had confirmed it |
| [1031](bug-1031-misled-by-a-leader-that-wakes.md) | An edge that was never paused served by the word of a leader that had just woken |
| [1032](bug-1032-ban-lapses-with-its-voters.md) | A ban that waited for the archive lapsed under `continue-without` |
| [1033](bug-1033-lost-place-leads-nowhere.md) | With the archive's old place lost, a fleet with no voter to spare stopped between its restarts |
| [1034](bug-1034-followed-archive-and-spare-edge.md) | Bugs 946 and 948, of the spare edge and the followed archive |
| [1035](bug-1035-excuses-that-were-left.md) | The fleet's seeds still excused more than they had to |
| [1036](bug-1036-removal-in-an-outage.md) | `remove-edge` passed an edge whose vote the fleet needed until its archive was back |
| [1037](bug-1037-edges-with-no-vote-were-not-missed.md) | `status --wait` exited 0 with most edges down and none to spare |
| [1038](bug-1038-copies-were-given-before-they-were-read.md) | A new disk could miss a removed edge's counts for good |
| [1039](bug-1039-paused-voters-served-as-they-woke.md) | Voters that had been paused served without a later ban as they woke |
| [1040](bug-1040-needless-calls-in-a-slow-start.md) | A start from a slow archive waited for calls that it did not need |
| [1041](bug-1041-what-the-last-tester-of-the-fleet-left.md) | A removal that strands the fleet, and a damaged file of bans |
| [1060](bug-1060-numbers-taken-for-titles.md) | Three answers still took a title's number for its identity |
| [1061](bug-1061-unasked-repair-did-harm.md) | The repair that `get` makes unasked could do harm |
| [1062](bug-1062-seeded-test-drew-no-failed-write.md) | The seeded test of "verified" drew no failed write |
| [1063](bug-1063-c-library-aborted-without-memory.md) | The C library ended its application when memory ran out |
| [1064](bug-1064-slow-decode-was-a-silence.md) | A slow decode left a console with neither data nor a refusal |
| [1065](bug-1065-slow-disk-takes-over-128-mib.md) | A download to a slow disk takes more than 128 MiB |
| [1066](bug-1066-killed-download-was-in-its-own-way.md) | A download that was killed as it started was in its own way |
| [1067](bug-1067-thread-started-with-no-memory.md) | The C library started threads with no memory left |
| [1090](bug-1090-one-layout-passed-for-one-game.md) | A build replaced another game that had the same layout |
| [1091](bug-1091-revoked-token-cut-a-wait-short.md) | A stranger's revoked token cut short the wait after a bad token |
| [1092](bug-1092-idle-title-lost-its-renewal.md) | A gateway lost an idle title's renewal behind eight later tokens |
| [1093](bug-1093-paused-twin-lost-its-grace.md) | A client that paused lost its grace once its twin had finished |
| [1094](bug-1094-rename-replaced-a-save-on-exfat.md) | On a disk with no hard links, a rename replaced a file that had just been made |
| [1095](bug-1095-called-off-preload-kept-the-lock.md) | A preload that was called off kept the hotfix out of its folder |
| [1096](bug-1096-install-waited-for-a-pulled-build.md) | An install of a branch waited for a build that had been pulled |
| [1097](bug-1097-paused-gateway-needed-a-second-place.md) | In a full fleet, a gateway that missed a second cut its response |
| [1098](bug-1098-header-renewal-needs-a-second-place.md) | In a full fleet, a header's token can't be renewed at a gateway |
| [1099](bug-1099-tests-of-relays-and-gateways-on-starved-cores.md) | Three tests of relays and gateways fail on starved cores |
| [1100](bug-1100-wait-for-a-token-was-called-an-expiry.md) | A download that a rollback stopped was told that its token had expired |
| [1101](bug-1101-moved-game-was-taken-for-a-deleted-one.md) | A game that was moved to a deleted one's path was taken for that |
| [1120](bug-1120-stale-folder-renews-an-edge.md) | An old copy of the fleet's folder gave an edge a certificate that was revoked already |
| [1121](bug-1121-alerts-miss-lost-changes.md) | No alert fired for a fleet that had lost changes |
| [1122](bug-1122-confirmed-ban-exits-3.md) | `revoke` exited 3 for a ban that had long been confirmed |
| [1123](bug-1123-revoke-from-afar.md) | `revoke` takes over 15 s from afar |
| [1124](bug-1124-only-sender-reads-as-healthy.md) | A link's only sender that missed it read as healthy |
| [1125](bug-1125-starved-sites-both-send.md) | Two sites that could not reach each other both sent a channel |
| [1126](bug-1126-counts-through-a-death.md) | Bytes and completions were left out or counted twice when an edge died or paused |
| [1127](bug-1127-half-a-replacement.md) | `replace-edge` made only its first half while the archive was down |
| [1128](bug-1128-delayed-add-edge.md) | An interrupted `add-edge` undid a later one |
| [1129](bug-1129-three-untrue-answers.md) | Three commands on edges that answered wrongly |
| [1132](bug-1132-what-testers-found-in-counts-and-alerts.md) | What a new tester found in counts, alerts and readiness |
| [1150](bug-1150-refusals-came-late-in-a-tunnel.md) | A tunnel to a slow home could be silent for over 10 s |
| [1151](bug-1151-sigpipe-ends-the-application.md) | The C library ended its application with SIGPIPE |
| [1152](bug-1152-forked-child-keeps-locks-and-groups.md) | A forked child kept a folder locked, and a cancelled download in its groups |
| [1153](bug-1153-downloads-that-get-nothing-keep-the-line.md) | Downloads that got nothing kept the line from the others |
| [1154](bug-1154-waiting-consoles-fill-a-small-edge.md) | Waiting consoles took every place of a small edge |
| [1155](bug-1155-update-verifies-a-folder-that-was-replaced.md) | An update called a folder verified, though another had taken its path |
| [1156](bug-1156-silences-of-a-starved-run.md) | The silences of a starved run of `choked-edges` |
| [1157](bug-1157-woken-edge-lacks-its-clones-grant.md) | An edge that woke served for a moment without its clone's grant |
| [1158](bug-1158-key-kept-by-a-late-leaders-time.md) | An edge kept a key too long by the time of a leader whose clocks had stood still |
| [1159](bug-1159-seeds-that-the-stricter-checker-fails.md) | Five more seeds that fail now that the checker excuses less |
| [1200](bug-1200-old-keys-as-paused-edges-wake.md) | Edges that woke together sent under old keys before they had read the archive |
| [1201](bug-1201-borne-out-by-a-late-count.md) | An edge that had just started bore out a leader whose clocks had stopped |
| [1202](bug-1202-woken-leader-and-its-backlog.md) | A leader that woke served before it had confirmed what the archive held |
| [1203](bug-1203-one-number-after-a-gap.md) | Clones that returned together used one epoch number with two secrets |
| [1809](bug-1809-inherited-epoch.md) | A fleet that was paused before a mark used its clone's epoch number |
| [2050](bug-2050-plan-needed-no-majority.md) | `plan` said that one edge of three must be up |
| [1204](bug-1204-two-seeds-beyond-the-limits.md) | The fleet's simulation misjudged two of the manual's limits |
| [1205](bug-1205-votes-that-returned-10-s-late.md) | A site's votes could return 10 s late |
| [1206](bug-1206-offer-dropped-for-a-stale-heartbeat.md) | `continue-without` lost a ban if an edge had just heard a leader |
| [1207](bug-1207-images-whose-leaders-die.md) | Images whose leaders died in turn served for over 3 s |
| [1208](bug-1208-images-that-meet-after-a-cut.md) | Images that meet after a cut begin an epoch from before a ban |
| [1209](bug-1209-counts-that-were-never-saved.md) | Counts whose save was slow or failed were never saved |
| [1220](bug-1220-waiting-changes-of-voters.md) | An edge dies while a change of voters waits |
| [1222](bug-1222-offers-and-an-abandoned-archive.md) | What the last changes to offers and moves broke |
| [1225](bug-1225-status-forgot-a-lapsed-ban.md) | `status` forgot a ban that had lapsed, and exited 0 |
| [1226](bug-1226-missed-move-and-damaged-copy.md) | An edge that missed a move, and a damaged copy in the folder |
| [1228](bug-1228-narrowed-key-came-back-wide.md) | A token key that had been narrowed came back with its wider settings |
| [1229](bug-1229-what-the-tester-of-lapsed-bans-found.md) | What the tester of the report of lapsed bans found |
| [1240](bug-1240-rollback-lapsed-with-its-voters.md) | Changes to a branch returned in part, or wrongly |
| [1243](bug-1243-keys-in-lzma-and-wrapped-base64.md) | `publish` missed keys in LZMA, Deflate64, wrapped base64 and long Zstandard |
| [1244](bug-1244-returning-title-had-no-groups.md) | A publish did not return if another title had drawn its groups |
| [1245](bug-1245-lost-index-was-guessed-once.md) | A build that 0.5 had withdrawn could not come back, though its bases were up |
| [1246](bug-1246-promises-of-builds-since-0-5.md) | The changelog left out three costs of the fixes to builds |
| [1260](bug-1260-long-file-replaced-a-save-on-exfat.md) | On a disk with no hard links, a long file still replaced one that had just been made |
| [1261](bug-1261-bad-sector-ruined-a-game.md) | One unreadable sector in a long file took the game away |
| [1262](bug-1262-unreadable-record-stopped-updates.md) | An unreadable record stopped every update |
| [1263](bug-1263-long-tmpdir-broke-a-tunnel.md) | A long TMPDIR broke the tunnel to an IPv6 address |
| [1264](bug-1264-leads-and-debts-of-the-c-library.md) | One lead in the C library, and two tests that it lacked |
| [1265](bug-1265-what-a-console-cannot-know-of-a-folder.md) | Three cases in which a console can't know what a folder is |
| [1266](bug-1266-c-library-aborted-with-megabytes-left.md) | The C library aborted with megabytes left, or gave the wrong status |
| [1267](bug-1267-words-after-a-version.md) | The words after a version were misread both ways |
| [1268](bug-1268-new-folders-filled-a-card.md) | New folders filled a card after the old game had gone |
| [1269](bug-1269-moved-game-was-taken-for-its-add-on.md) | A moved game was taken for the add-on in it |
| [1270](bug-1270-killed-update-needed-more-room.md) | On exFAT, a killed update needed more room than it had begun with |
| [1271](bug-1271-unreadable-end-of-a-work-file.md) | An unreadable last sector of `PATH.resume` still stopped a download |
| [1272](bug-1272-cache-failed-beside-a-bad-sector.md) | A bad sector in a short file failed an update once |
| [1273](bug-1273-game-named-after-its-platform.md) | A game that was named after its platform replaced another |
| [1274](bug-1274-bookkeeping-was-reserved-twice.md) | An update of many files asked twice for the room of its bookkeeping |
| [1275](bug-1275-word-added-after-a-date.md) | A word that is added after a date or a count makes an update another game |
| [1280](bug-1280-watch-changed-the-edges.md) | `watch` changed a gauge on the edges |
| [1281](bug-1281-alert-missed-a-loss-after-a-seeding.md) | After a seeding, Prometheus could not see a loss |
| [1282](bug-1282-alert-outlasted-a-seeding-from-the-folder.md) | A `status` just after a seeding left the alert of lost changes on for a day |
| [1283](bug-1283-conditional-get-brought-a-grace-back.md) | A request that got no bytes brought a finished client's grace back |
| [1284](bug-1284-pass-holder-cannot-renew.md) | A console that has only a key pass can't use a renewed token |
| [1285](bug-1285-two-miscounts-that-stay.md) | Two miscounts of finished downloads that stay |
| [1300](bug-1300-restored-folder-forgot-a-studio.md) | A restored folder gave a new studio the names of one that it had forgotten |
| [1301](bug-1301-build-listed-without-its-part.md) | `publish` exited 0 though the edges had lost a part of its build |
| [1302](bug-1302-link-that-becomes-a-folder.md) | An update counted on files behind a link that it was about to remove |
| [1303](bug-1303-unreadable-work-file.md) | An unreadable sector in `PATH.resume` stopped a download for good |
| [1304](bug-1304-in-place-needed-its-growth-twice.md) | An update in place needed room for a file's growth twice on exFAT |
| [1305](bug-1305-builds-that-return-together.md) | Two builds that are published again together don't get their patches back |
| [1306](bug-1306-what-the-check-for-lapsed-bans-left.md) | What the check for lapsed bans left |
| [1309](bug-1309-regressions-of-the-last-fixes-to-updates.md) | What the fixes of bugs 1273 and 1274 broke |
| [1312](bug-1312-test-killed-a-voter-too-soon.md) | A test killed an old voter before a change of voters had ended |
| [1520](bug-1520-console-aborted-after-epochs-fell.md) | A console aborted after its fleet's epoch numbers fell |
| [1460](bug-1460-bucket-that-lists-out-of-order.md) | A bucket that lists out of order stopped a cold start |
| [1461](bug-1461-search-for-keys-was-slow.md) | The search for keys took many seconds on a word list and on random bytes |
| [1400](bug-1400-older-grant-defeats-a-returning-ban.md) | An `unrevoke` that began before a ban kept it from returning |
| [1401](bug-1401-too-old-image-serves-on.md) | An image from before an upgrade took the new format for a broken archive |
| [1480](bug-1480-relays-filling-counted-as-saved.md) | Relays' own filling counted as delivered and saved |
| [1440](bug-1440-uncopyable-file-replaced-a-save.md) | On a disk with no hard links, a file that can't be copied replaced a new save |
| [1420](bug-1420-another-fleets-branch-deleted-the-game.md) | Another fleet's branch of the same name deleted the game |
| [1530](bug-1530-simulated-map-had-wrong-parents.md) | The simulation gave edges a wrong map of a deep tree |
| [1441](bug-1441-attribute-passed-for-a-failing-disk.md) | A changed attribute was called a failing disk |
| [1442](bug-1442-names-that-windows-cannot-hold.md) | `publish` took names that Windows can't hold |
| [1500](bug-1500-channel-data-wiped-the-back-off.md) | Channel data wiped a console's back-off and its wait for a place |
| [1501](bug-1501-pass-lacked-the-status.md) | A pass holder never returned to its channel after a dip |
| [1502](bug-1502-relays-hiccup-stranded-its-homes.md) | A relay's pause of 2 s cost its homes 52 s |
| [1503](bug-1503-outage-passed-for-bad-wifi.md) | An outage passed for bad Wi-Fi |
| [1504](bug-1504-wanted-range-kept-a-console-off-its-channels.md) | A wanted range kept a console off its channels |
| [1505](bug-1505-aborted-socket-ended-the-download.md) | An aborted socket ended the download |
| [1506](bug-1506-relay-answered-from-the-wrong-address.md) | A relay on every address answered from the wrong one |
| [1507](bug-1507-joins-followed-the-address.md) | Groups were joined on the interface with the address, and not on the route's |
| [1508](bug-1508-cache-fetched-each-chunk-many-times.md) | The nginx cache fetched a chunk once for each console that missed it |
| [1481](bug-1481-dead-repeaters-went-unseen.md) | A dead repeater appeared nowhere, and the fleet stayed ready |
| [1482](bug-1482-plan-overstated-multicast.md) | `plan` charged each sweep as a whole line |
| [1483](bug-1483-a-repeater-answered-the-internets-side.md) | A repeater's default could answer the Internet's side |
| [1421](bug-1421-a-move-gave-another-game-the-product.md) | A branch's move gave another game its product |
| [1422](bug-1422-new-console-at-an-old-fleet.md) | A new console could not follow a branch at a fleet of 0.6 |
| [1423](bug-1423-stated-product-was-ignored.md) | A label's or a base's product was ignored |
| [1443](bug-1443-threads-started-during-a-download.md) | The C library started threads at any time of a download |
| [1444](bug-1444-what-a-tester-found-in-kept-pieces.md) | What a tester found in kept pieces and spare names |
| [1484](bug-1484-counts-with-no-copy.md) | What a tester found in the new counts and probes |
| [1445](bug-1445-write-during-the-last-sync.md) | A write during the last sync was called verified |
| [1465](bug-1465-title-of-a-reissued-studio-never-returned.md) | The titles of a studio that was issued again never returned |
| [1466](bug-1466-title-was-lost-beside-its-bytes.md) | A title was lost though an edge had its bytes in another copy |
| [1467](bug-1467-restored-folder-gave-away-a-studio-of-0-6.md) | A restored folder gave a studio of 0.6's name to a stranger |
| [1402](bug-1402-waiting-publish-overtaken-by-its-own-ban.md) | A lost publish that waited for the format was overtaken by its own restriction |
| [1424](bug-1424-launchers-word-outweighed-the-fleet.md) | A launcher's word outweighed what the fleet knew of a folder's game |
| [1479](bug-1479-zlib-with-a-small-window.md) | A key in zlib data with a small window was published |
| [1740](bug-1740-title-vanished-unnamed.md) | A title that could not return from a lost history vanished unnamed |
| [1700](bug-1700-words-that-were-not-about-the-folder.md) | A launcher's word, or a branch's slip, deleted another game |
| [1780](bug-1780-relay-woke-with-a-stale-lease.md) | A relay that woke with a stale lease called itself open, and its test failed by chance |
| [1660](bug-1660-repair-counted-as-a-download.md) | A repair after the last check counted as a second download |
| [1741](bug-1741-small-window-inside-a-pack.md) | A key in zlib data with a small window was published inside a pack |
| [1742](bug-1742-rolled-back-build-got-no-product.md) | A build that its branch was rolled back from got no product |
| [1743](bug-1743-old-edge-asked-for-a-proof.md) | An upload to edges of 0.6 was refused in words that nobody could act on |
| [1720](bug-1720-older-map-readmits-a-relay.md) | An older command's map kept a dropped relay in after a fork |
| [1680](bug-1680-staged-patch-was-asked-for-again.md) | A patch that was all staged needed its room again |
| [1702](bug-1702-wrong-plans.md) | A plan called an old folder up to date, and asked for too little room |
| [1681](bug-1681-gaps-were-counted-twice.md) | On exFAT, a killed install no longer fitted |
| [1682](bug-1682-manifest-counted-as-an-install.md) | An install counted as finished once it had its manifest |
| [1600](bug-1600-what-the-new-passes-got-wrong.md) | What the first passes that stood in for sessions got wrong |
| [1601](bug-1601-passes-at-the-end-of-a-download.md) | Downloads that ended by a pass were counted twice, and two more faults of passes |
| [1781](bug-1781-finished-by-pass-counted-as-failed.md) | A download that finished by its pass was also counted as failed |
| [1840](bug-1840-wrong-memory-stalled-a-brief-download.md) | A wrong memory of the line stalled a brief download |
| [1860](bug-1860-lost-try-counted-a-download-twice.md) | Beside an edge of 0.6, a lost try counted a download twice |
| [1880](bug-1880-save-was-appended-to.md) | On another user's exFAT, a save got a build's bytes after its own |
| [1861](bug-1861-old-edges-ignored-new-probes.md) | Edges of 0.6 ignored newer consoles' probes |
| [1862](bug-1862-holders-heard-late-of-a-jams-end.md) | Holders of passes heard late that a jam had ended |
| [1863](bug-1863-kept-place-went-to-a-holder.md) | A place that was kept for a home with no data went to a holder |
| [1900](bug-1900-an-import-undid-a-withdrawal.md) | An import that was run again undid a withdrawal |
| [1901](bug-1901-a-late-copy-cost-the-patch.md) | A player gave its patch up while the mirror was still being copied |
| [2120](bug-2120-mapped-mod-was-overwritten.md) | A mod that was written through a mapping was overwritten |
| [2121](bug-2121-mod-of-a-source-went-unseen.md) | The old build was taken apart though a mod had spoilt a patch's source |
| [2122](bug-2122-mod-before-the-move-was-not-listed.md) | A mod that came just before a long file's move was recorded as the build's |
| [2123](bug-2123-withdrawn-update-kept-its-room.md) | An unfinished update to a withdrawn build kept its room |
| [2150 to 2152](bug-2150-wrong-reports.md) | A report counted too many downloads, and understated peaks |
| [1800](bug-1800-seat-returned-empty.md) | A voter's seat came back empty |
| [1801 to 1807](bug-1801-what-a-tester-found-in-the-feed.md) | What a tester found in the feed and the map |
| [1808](bug-1808-revoked-edge-named-the-revocations.md) | A publish could take its revocations from the revoked edge |
| [1810](bug-1810-refused-preload.md) | A refused preload barred nothing |
| [2000](bug-2000-summaries-unicast-outran-its-line.md) | A summary console's unicast outruns its line |
| [2020](bug-2020-old-pass-got-a-good-token-refused.md) | A revoked player's pass got another player's token refused |
| [2021](bug-2021-gateway-cut-the-response-to-a-renewed-token.md) | A gateway cut the response whose request had renewed its token |
| [2022](bug-2022-woken-edge-served-banned-downloads.md) | An edge that woke from a pause served banned downloads |
| [2023](bug-2023-retries-grew-with-the-fleet.md) | A console's retries grew with the size of the fleet |
| [2100](bug-2100-late-sender-passed-for-slow-wifi.md) | A sender's pause passed for slow Wi-Fi |
| [2101](bug-2101-failed-sync-lost-a-save.md) | A failed sync of the journal lost a save |
| [2102](bug-2102-own-storage-resumed-with-other-blocks.md) | A program's own storage resumed with another provider's blocks |
| [2103](bug-2103-unreadable-mark.md) | An unreadable mark stopped every preload |
| [2104](bug-2104-put-back-blamed-the-disk.md) | `put-back` blamed the disk for a pack that was just copied |
| [2105](bug-2105-linked-preload-was-emptied.md) | An update emptied the preload of a linked copy |
| [2106](bug-2106-gateway-was-silent-after-its-head.md) | A gateway was silent for 30 s after a response's head |
| [2200](bug-2200-failed-feed-wiped-later-changes.md) | A whole feed that failed wiped every later change |
| [2201](bug-2201-late-update-undid-a-newer-one.md) | A retried or woken update of the feed undid a newer one |
| [2203](bug-2203-one-lost-disk-lost-changes.md) | One lost disk lost changes of the feed |
| [2204](bug-2204-feed-on-troubled-disks.md) | The feed on hanging, full and new disks |
| [2209](bug-2209-lost-feed-went-unnoticed.md) | Nothing said that the fleet had lost its feed |
| [2210](bug-2210-damaged-file-lost-waiting-bans.md) | One damaged bit lost the bans that waited for the archive |
| [2211](bug-2211-returning-studio-got-a-rivals-titles.md) | A studio that returned got the titles that an admin had published for its rival |
| [2213](bug-2213-new-feed-beside-0-7.md) | The new feed beside edges of 0.7 |
| [2230](bug-2230-import-let-a-token-key-out.md) | `import` let out the key that signs the fleet's tokens |
| [2231](bug-2231-keys-in-usual-text-were-published.md) | Keys in usual base64, hex and quoted PEM were published |
| [2232](bug-2232-keys-in-lzma-and-inner-streams-were-published.md) | Keys in LZMA with other settings, and deep in inner streams, were published |
| [2233](bug-2233-small-file-held-the-search.md) | A small file could hold the search for keys for hours |
| [2234](bug-2234-half-written-file-spent-its-name.md) | Half of a file was published, and spent its name |
| [2235](bug-2235-studio-detected-and-took-anothers-product.md) | A studio detected another's build, and took its product |
| [2236](bug-2236-wrong-download-blocked-later-publishes.md) | One wrong download blocked every later publish |
| [2237](bug-2237-changed-base-spoiled-a-patch.md) | A base folder that changed spoiled a patch for good |
| [2238](bug-2238-refused-publish-left-its-titles.md) | A refused publish left its titles on the edges |
| [2239](bug-2239-returning-build-overtook-its-own-patch.md) | A returning build overtook its own patch |
| [2240](bug-2240-title-published-again-never-downloaded.md) | A title that another publisher brought back never downloaded |
| [2241](bug-2241-cut-off-edge-refused-a-new-studio.md) | An edge that was cut off refused a new studio |
| [2242](bug-2242-move-to-a-lost-build-was-silent.md) | A move to a lost build said nothing |
| [2243](bug-2243-build-in-an-outage-got-no-patch.md) | A build that was published in an outage got no patch from the last |
| [2244](bug-2244-slip-on-a-branch-gave-a-product-away.md) | `set-product` gave its product to a build that a branch had named by a slip |
| [2270](bug-2270-another-users-record-deleted-saves.md) | Another user's record made an install delete saves |
| [2271](bug-2271-a-mirror-spoke-for-an-edge.md) | A mirror's 403 was taken for a moved branch |
| [2272](bug-2272-restored-export-released-a-withdrawn-build.md) | A restored export released a withdrawn build |
| [2273](bug-2273-locks-on-folders.md) | Exports and spools locked folders |
| [2274](bug-2274-import-undid-other-commands.md) | A repeated import undid a withdrawal or a release time |
| [2275](bug-2275-export-thought-public-its-own.md) | An export thought only of itself in `public` |
| [2276](bug-2276-refusals-had-several-lists-of-names.md) | Refusals were stored under some names and recalled under others |
| [2277](bug-2277-sigpipe-from-the-mirror.md) | A reset connection to the mirror killed a C launcher |
| [2278](bug-2278-pinned-install-took-the-mirrors-product.md) | A pinned install took the mirror's word for its product |
| [2279](bug-2279-a-retry-repeated-the-failed-try.md) | A retry at the mirror repeated the try that had failed |
| [2280](bug-2280-http-client-against-real-servers.md) | The HTTP client failed where curl did not |
| [2281](bug-2281-providers-were-asked-one-at-a-time.md) | A launcher asked only one of its possible providers |
| [2282](bug-2282-publishing-again-did-not-mend-an-export.md) | Publishing again did not mend an export |
| [2283](bug-2283-old-folder-was-refused-in-an-outage.md) | A folder of 0.6 was refused in an outage |
| [2284](bug-2284-guard-by-name-shut-out-a-preload.md) | A guard by name shut out a preload |
| [2285](bug-2285-what-a-tester-found-in-the-fixes-of-exports.md) | What a tester found in the fixes of exports and refusals |
| [2286](bug-2286-exports-and-refusals-of-0.7-were-not-read.md) | The branch files and stored refusals of 0.7 were not read |
| [2320](bug-2320-cut-off-edge-made-a-called-off-release.md) | An edge that was cut off made a release that had been called off |
| [2321](bug-2321-upload-went-on-to-a-revoked-edge.md) | An upload went on to an edge that had been revoked |
| [2322](bug-2322-revoked-edge-read-the-history.md) | A revoked edge went on reading the history |
| [2323](bug-2323-congested-link-raised-no-alert.md) | A congested link raised no alert |
| [2324](bug-2324-full-fleet-raised-no-alert.md) | A full fleet raised no alert |
| [2325](bug-2325-relays-copies-were-no-load.md) | The copies of relays and repeaters were shown wrongly |
| [2327](bug-2327-five-wrong-answers-of-report-and-status.md) | Five wrong answers of `report` and `status` |
| [2332](bug-2332-late-call-off-was-silent.md) | A call-off that came too late did not say so |
| [2333](bug-2333-brief-downloads-were-no-load.md) | Brief downloads left a link's multicast at zero |
| [2334](bug-2334-indexes-counted-in-status-and-prometheus.md) | Indexes still counted as downloads in `status` and Prometheus |
| [2335](bug-2335-alerts-were-tested-on-made-up-series.md) | Some troubles had an alert and showed nowhere else |
| [2336](bug-2336-two-double-counts-that-stay.md) | Two ways to count a download twice, which stay |
| [2370](bug-2370-confined-edges-shared-their-cores.md) | The lab's confined edges shared their cores with the crowd |
| [2371](bug-2371-a-pass-made-a-dead-edge-seem-alive.md) | A piece that came by a pass made a dead edge seem alive |
| [2372](bug-2372-a-pass-never-went-by-https.md) | A pass never went by HTTPS |
| [2373](bug-2373-a-pass-died-with-one-of-two-branches.md) | A pass died with one of its token's two branches |
| [2374](bug-2374-a-holder-lost-its-channel-at-a-part.md) | A pass holder lost its channel when it moved to a part |
| [2375](bug-2375-a-token-renewed-in-an-outage.md) | A token that was renewed during an outage cost the console its place |
| [2376](bug-2376-a-gateways-renewal-queued-behind-other-titles.md) | A gateway's renewal queued behind other titles |
| [2377](bug-2377-newcomers-jumped-the-queue.md) | Newcomers took the places that the queue waited for |
| [2378](bug-2378-relays-and-publishers-queued-behind-consoles.md) | Relays' fills and publishers queued behind consoles |
| [2379](bug-2379-an-idle-fleet-called-itself-full.md) | An idle fleet called itself full after a cut, and so barred the mirror |
| [2380](bug-2380-a-waiter-was-told-that-the-edge-was-down.md) | A console with no room to wait was told that its edge was down |
| [2381](bug-2381-a-dead-edges-members-were-put-off-their-channels.md) | A dead edge's members were put off their channels by the edge that took them |
| [2382](bug-2382-a-stutter-sent-every-console-away.md) | A sender that stuttered for 2 s sent all of its consoles away |
| [2383](bug-2383-finished-consoles-kept-their-places.md) | Consoles that finished at a swamped edge kept their places for 80 s |
| [2384](bug-2384-a-hold-did-not-state-its-cause.md) | A hold for want of CPU passed for a jammed link |
| [2385](bug-2385-an-install-queued-for-each-download.md) | An install queued again for each of its downloads |
| [2410](bug-2410-seeding-undoes-a-later-rollback.md) | An older move of a branch undid a later rollback at a seeding |
| [2411](bug-2411-ban-that-returns-twice.md) | A ban that returned twice undid the changes that had come after it |
| [2412](bug-2412-seeding-drops-the-folders-bans.md) | Seeding from an edge dropped the bans that only the folder had |
| [2413](bug-2413-ban-misses-a-subject-with-a-leading-space.md) | A ban missed a platform's subject that started with a space |
| [2414](bug-2414-renewal-after-a-restore.md) | A renewal after a restore gave a certificate that was revoked already |
| [2415](bug-2415-repeated-replacement.md) | `replace-edge`, run again, shut out the new machine |
| [2416](bug-2416-issue-studio-is-no-witness.md) | `issue-studio` neither showed a loss nor witnessed its own change |
| [2417](bug-2417-dry-run-of-a-waiting-map.md) | A dry run said that a map which waited for the archive was in effect |
| [2418](bug-2418-superseded-by-an-expired-certificate.md) | `--superseded` revoked an edge's only good certificate |
| [2107](bug-2107-rotten-block-was-found-after-the-head.md) | A gateway found a rotten block only after its response's head |
