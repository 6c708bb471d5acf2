# An upload of text that died while it was parsed left no mark

Found by a tester, which is a model. The first fix of the reused name announced an upload only after its inputs were opened, which for text
and standard input is most of the command's time.

**Fix.** A thread announces the upload, with all states, while the inputs are opened. A repetition is then recognized by its paths. Asking
the cluster first was rejected, because an outage would hide an invalid input. A late request of a failed upload could also undo its
repetition, so an announcement is fenced by the revision of the last confirmation.

**Cost.** Each upload sends announcements, and [hundreds of them slow each other](concurrent-announcements-slow-uploads.md).

**Tests.** `test_upload_that_dies_before_it_knows_its_states_is_unconfirmed`, and the two tests after it.
