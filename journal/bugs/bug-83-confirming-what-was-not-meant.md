# Bug 83: `revoke` and `publish` confirmed what was not meant

**Found by** a reading of the journal's own lists of what was left, and by the tester who tried files as people save them. Each part was first reproduced by its test, on the unchanged program.

| What passed with exit 0 | Cause | Now |
|---|---|---|
| `revoke 8`, when every trusted key belongs to a platform | The command knew that no console could have that identity, and only warned, afterwards | It is an error, before anything is revoked. With a key that has no platform it is still a warning, since the identity may then be real |
| A CSV's heading, revoked as an identity | Any text is an identity | A first line that is made of words such as `console` and `id`, or is the only line with no digit, is an error |
| A file that another user was still writing | Linux refuses a lease to all but the owner and root, and "can't tell" was read as "no writer" | Such a file counts as being written for 15 minutes after its last change. So does one on a network file system |
| A preallocated file, with `--expect-size` | A size turned the check for writers off | Only a hash or `--unchecked` does |
| A short error from a URL that ends in `.txt`, `.json` or `.xml` | Those endings were exempt | They are not |

**What was rejected.** Refusing every file whose writers can't be seen. Builds commonly belong to a build account, so operators would learn to add `--unchecked` to everything. `/proc` does not show
another user's descriptors either. A writer that has paused for over 15 minutes looks like an upload that died, which only a hash can catch.

**Cost.** Another user's fresh file, and a small text title from a URL, need `--expect-hash` or `--unchecked`. A list that really starts with a console called `user` needs `--literal`.

**Tests.** `a_subject_that_no_trusted_key_can_sign_for_is_not_called_revoked`, `what_may_name_the_wrong_console_is_an_error`, `another_users_file_is_published_only_once_it_has_long_been_left_alone`,
`a_file_is_not_published_while_a_program_is_writing_it` and `a_url_that_cannot_be_relied_on_leaves_no_title`.

A heading with a digit, such as `steamid64`, still passed for an identity. A first line now also counts as a heading if it alone is no long number, or if it is a word for an identity with its width.
The cases are in `console_list::tests::what_may_name_the_wrong_console_is_an_error`.
