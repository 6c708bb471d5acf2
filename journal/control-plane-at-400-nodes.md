# The control plane with 400 members

## Question

With release 0.4.0, 394 of 400 nodes lost their lease while their uploads ended. Parts are now committed in batches, and every answer waits until
a majority of all members has synced it. Do 400 uploads that end together still cost a lease, what does the majority's acknowledgment add to a status and
to the main job, and does `cluster recover` work at that size?

One machine cannot answer that: 400 nodes on 32 cores starve etcd, and share one disk. The control plane's load depends on the number of
nodes and uploads, not on the size of the input. So the smallest test is 400 nodes on 100 machines, with a tenth of the customer's states.
