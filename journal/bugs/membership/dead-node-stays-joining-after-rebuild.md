# A node that died during a rebuild stayed `joining`, and no job ran

Found by a tester, which is a model. The node had confirmed the rebuild of etcd, and died before it registered.

**Cause.** `decode_view` copies an unchanged node from the previous view, and assigned `registering` only while the key of the registering nodes existed.

**Fix.** It resets the field with all others that do not come from the node's record.

**Cost.** None.

**Test.** `ViewDecodingTest.NodeStopsRegisteringWhenTheKeyExpires`.
