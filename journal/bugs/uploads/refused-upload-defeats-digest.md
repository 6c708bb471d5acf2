# A refused upload blocked a job's result even with the right digest

Found by a tester, which is a model. After one upload of another automaton, `download --expect-input-digest` exited with 2 if either had symbol names, against G3.
It was a regression of [the rule for names](digest-confirms-other-symbol-names.md).

**Cause.** A refused upload stayed unconfirmed, like a dead one.

**Fix.** The client withdraws it, and `refused_input` decides. The exception is an upload with other names that is refused only for its division into parts: it may have the job's digest.

**What I rejected.** Ending the upload on the node would make the client's next announcement loop, because an ended ID is never recorded again.
Setting `is_digest_ambiguous` for the exception would block the result for good, whereas a repetition ends an unconfirmed upload.

**Cost.** One more request for a refused upload.

**Test.** `test_digest_overrides_a_refused_upload_with_names`.
