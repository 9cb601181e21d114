# Bug 109: a title that was brought back shared its multicast groups

The second tester of the operator's commands filled a small range of groups, withdrew a title to make room, and later published it again. Both titles were then sent on the same groups. An edge chose the groups from its own catalogue, and the log never checked them.

The log now refuses to list a title on the groups of another, which also covers two publishes at once. A new title takes a withdrawn one's groups only if no others are free. Giving the returning title new groups was rejected, as a title is promised to keep its channels.

Test: `stamps::no_title_is_listed_on_the_groups_of_another`.
