# An expected digest overrode a dead upload with other symbol names

Found by a tester, which is a model. A name was reused for `(ac)*` after `(ab)*`, and the upload was killed. With the new input's digest, `download` returned the old rule.

**Cause.** The digest does not cover the names, but overrode every unconfirmed upload.

**Fix.** It overrides none in a job with names, unless a new part has come with those names since. That exception keeps a retry from another machine working.
Announcing the names would not suffice, because the upload can die while it parses them.
A second tester showed the same with a job without names, so an upload also announces whether its paths or options suggest names.

That left three cases, the last of which a third tester found:

- Standard input announced no names. It now counts as AT&T text until it has been read, or until the job gets a new part: AT&T text is a whole input.
  Without that exception, one killed pipe among 400 would have needed all parts again, even with the digest.
- A status read only eight dead uploads. It now reads all, if there is one. Taking more than eight for names would have blocked the digest after a power loss of the uploaders.
- Links in a directory were not followed. A path that cannot be examined now also counts as having names, and the guess is replaced by the fact once the inputs are open.

**Cost.** After a dead upload to a job with names, or a dead pipe to a job with all its parts, the upload must be repeated even if the digest is known.

**Tests.** `test_digest_does_not_confirm_that_a_failed_upload_had_no_names`, `test_digest_does_not_confirm_the_names_of_a_dead_upload`, `test_new_part_with_the_same_names_lets_a_digest_confirm`,
`test_dead_upload_of_standard_input_may_have_had_names`, `test_digest_confirms_the_input_unless_any_of_many_dead_uploads_had_names`, `test_directory_of_links_announces_the_names_of_their_targets`.
