# An expected digest overrode a dead upload with other symbol names

Found by a tester, which is a model. A name was reused for `(ac)*` after `(ab)*`, and the upload was killed. With the new input's digest, `download` returned the old rule.

**Cause.** The digest does not cover the names, but overrode every unconfirmed upload.

**Fix.** It overrides none in a job with names, unless a new part has come with those names since. That exception keeps a retry from another machine working.
Announcing the names would not suffice, because the upload can die while it parses them.
A second tester showed the same with a job without names, so an upload also announces whether its paths or options suggest names.

**Open.** Standard input announces no names, and a status reads only eight dead uploads. Such a result has the right rows, but no names.

**Cost.** After a dead upload to a job with names, the upload must be repeated even if the digest is known.

**Tests.** `test_digest_does_not_confirm_that_a_failed_upload_had_no_names`, `test_digest_does_not_confirm_the_names_of_a_dead_upload`, `test_new_part_with_the_same_names_lets_a_digest_confirm`.
