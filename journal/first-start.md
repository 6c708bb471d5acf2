# A first start with absent voters

A cluster formed only when all of its initial voters, up to nine, answered. Of hundreds of borrowed machines some never start.
`cluster status` then reported a lost quorum, and advised a recovery that needs an existing etcd log.

## Why a majority does not suffice

A reinstalled machine has the same files as a new one. With voters A, B and C, these histories look alike to A and C:

1. The cluster is new, and B is late.
2. A and B formed the cluster without C, and accepted a job. Then A was reinstalled, and B is cut off.

In the second, only a minority lost its disk, and a second cluster would lose an accepted job. No rule on the nodes can tell them apart.

| option | verdict |
| --- | --- |
| A majority forms the cluster, at once or after a delay. | Unsafe, as above. |
| So many voters that any two such sets share a majority: 3 of 3, 4 of 5, 7 of 9. | Safe against any emptied minority. But with 4 of 5 emptied and the fifth cut off, it replaces a cluster that `cluster recover` could have saved, and it does not help three nodes. Not built. |
| A majority, within some minutes of `cluster init`. | Only shortens the window, and depends on clocks. Not built. |
| Remove the absent voter from every `node.toml`. | Needs a second copy to all machines and a restart, and two different lists could each form a cluster. Not built. |
| The operator vouches for the absent voters. | Chosen: `cluster bootstrap`. A script that has just run `cluster init` knows that the cluster is new. |

## The command

It sends a request to the first voter that answers. The request lasts for one decision of that process and is stored nowhere, so no
reinstallation can restore it. The voter still refuses if any voter that answers has been part of a cluster.

The absent voters remain members of the new etcd cluster. Any two quorums therefore intersect, whichever voters each attempt saw,
and a late voter takes the same path as one that lost its disk.

Two tokens would split the voters into groups that never talk. The race is that voter 1 finds voter 0 absent just before that starts and finds all
voters new. So a voter's report shows the request before the voter looks for its peers, and nobody generates a token while a peer shows one.

The coordinator gives an unregistered voter 20 s before it records it as down, and storage accepts nothing until then. The command writes that
record itself, and a cluster of ten nodes with two absent is ready within 4 s.

## etcd versions

The 75 tests of membership and disk loss pass on 3.4.16, 3.4.23, 3.5.16 and 3.5.30. 3.6 and 3.7 were not tested.
Their name for the option that skips the check of a peer's address is therefore tested only against a mock.
