# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries are not kept up to date;
[docs/](../docs/README.md) describes the present. † marks a mechanism that was later deleted. The developers, testers and reviewers
in these entries are language models.

- [bugs/](bugs) has one entry for each bug, by area, with its cause, its fix and its test.
- [audits/](audits) has the checks of the promises, the reviews of the verifier, and notes on tests.

## Refinement

- [Moore or Hopcroft](moore-or-hopcroft.md): why rounds are incremental, with Hopcroft's bound.
- [Engine structure](engine-structure.md): shared-nothing ranks, against threads that share arrays.
- [ID widths](id-widths.md): one source, compiled for 32 and 64 bits.
- [Block numbering](block-numbering.md): dense numbers that do not depend on the node count.
- [Reachability](reachability.md): searches of deep and of wide automata.
- [The graph of trees](tree-graph.md): searching it without an exchange for each level.
- [Sweep rounds](sweep-rounds.md): tens of rounds without an edge index.
- [Sweep graph](sweep-graph.md): the delta rows and ghosts that a sweep reads.
- [Sweep split](sweep-split.md): numbering new blocks by their least member.
- [Wide rounds](wide-rounds.md): what a split carries, and why half of it was out of reach.
- [Round operations](round-operations.md): announcements, splits in two exchanges, and schedules that gained nothing.
- [Regions](regions.md): passing values along whole literals.
- [Closure costs](closure-costs.md): cheaper closures, and regions that outlast a recovery.
- [Following paths](following-paths.md): pointer doubling in few exchanges.
- [Path hashes](path-hashes.md): resolving counters by lanes, votes and pauses.
- [Jumps](jump-rounds.md): skipping thousands of index rounds.
- [Overdue jumps](overdue-jumps.md): bounding the cost of a wrong probe, and a symbol for each block.
- [Compact index](compact-index.md): one edge index, in memory or on disk.
- [Compact messages](compact-messages.md): fewer bytes for the keys of a round.
- [Small rounds](small-rounds.md): fewer exchanges when little changes.
- [Round memory](round-memory.md): making wide rounds obey the limit.
- [Round speed](round-speed.md): winning back what that cost.
- [Deep memory](deep-memory.md): index rounds and jumps in the memory of sweep rounds.
- [Hash rounds](hash-rounds.md) †: cheap first rounds, and the weights of states.
- [Round batches](round-batches.md) †: several narrow rounds in few exchanges.
- [Renumbering](renumbering.md): sorting the rows of a scattered input.
- [Renumbering on sweeps](renumbering-on-sweeps.md): fitting that stage to sweep rounds.
- [Renumbering locality](renumbering-locality.md): restoring and checking a numbering where its data is.

## Verification and output

- [Verification](verification.md): the first certificate and its checks.
- [Verifier structure](verifier-structure.md): separating each property from its fast code.
- [Verification cost](verification-cost.md): its bytes and exchanges on a cluster.
- [Shared code](shared-code.md): independent checks of what producer and verifier both run.
- [Piece tasks](piece-tasks.md): output and verification as tasks that fast ranks steal.
- [Sweep waiting](sweep-waiting.md): those tasks beside slow machines.
- [Lookups](lookups.md): one implementation of remote reads.
- [Lookup messages](lookup-messages.md): the messages and the skew of the verifier's lookups.
- [Shared sweep](shared-sweep.md): one pass over the output rows.
- [Single sweep](verifier-single-sweep.md): one pass over input, output and records.
- [Round ranges](verifier-round-ranges.md): fetching only the rounds that a check reads.
- [Certificate records](certificate-records.md): sparse evidence for closures and path hashes.

## Files and encodings

- [Row coding](row-coding.md): rows as patches on similar rows.
- [Row pipeline](row-pipeline.md): from the user's file to stored rows.
- [Record codec](record-codec.md): bit planes with exceptions.
- [Shard files](shard-files.md): arbitrary IDs and rule sets, on one machine.
- [Shard grouping](shard-grouping.md): the same on a cluster.
- [Compact files](compact-files.md): a result that a sensor runs in place.
- [Text formats](interchange.md): AT&T, CSV and the offline check.
- [Silent misreads](silent-misreads.md): refusing text that is not understood.
- [Sibling record](sibling-record.md): which names and labels belong to a compressed file.
- [Library](library.md): what is installed, and why.

## Jobs

- [Transfer](transfer.md): uploads and downloads that outlast a node.
- [Input identity](input-identity.md): a keyed hash in place of a linear checksum.
- [Refused inputs](refused-inputs.md): a job remembers that it refused another input.
- [Seal identity](seal-identity.md): why `submit` must name its input.
- [Job IDs](job-ids.md): random IDs, and what may delete fragments.
- [Recovery](recovery.md): epochs, commits and fault detection.
- [Slow nodes](slow-nodes.md): excluding a node by the delay that it causes.
- [Stalls](stalls.md): accepted jobs that never finished.
- [Concurrent jobs](concurrent-jobs.md): sharing nodes, growing and draining.
- [Memory limit](memory-limit.md): enforcing it, and what a job does beyond it.
- [Warm memory](warm-memory.md): the cost of a page's first touch.
- [Progress](progress.md): telling a working job from a hung one.
- [Node delays](node-delays.md): naming the nodes that delayed a job.
- [Time left](time-left.md): where the estimate comes from.
- [Job tables](job-tables.md): making names and rule tables part of a job's identity without locking it.
- [Read-back](read-back.md): reading every output before a job completes.
- [Nightly runs](nightly-runs.md): the states of `nightly.sh`.

## Storage and membership

- [Storage](storage.md): wide erasure codes without metadata for each segment.
- [Adjacent losses](adjacent-losses.md): surviving a rack, and knowing what was lost.
- [Any minority](any-minority.md): the codes and write quorums up to 31 nodes.
- [Wide copies](wide-copies.md): surviving any minority above 31 nodes.
- [Placement log growth](placement-log-growth.md): damping the outages of a node that keeps failing.
- [Repair by margin](repair-by-margin.md): moving fragments by risk, not by a timer.
- [Retirement](retirement.md): replacing all machines one by one.
- [Metadata store](metadata-store.md): why etcd.
- [Stored records](stored-records.md): every member keeps the job records.
- [Rebuild](rebuild.md): a new etcd from those records.
- [Automatic rebuild](automatic-rebuild.md): when the majority does that by itself.
- [First start](first-start.md): forming a cluster with absent voters.
- [Upgrades](upgrades.md): versions of formats, and standby nodes.
- [Control plane](control-plane.md): a cost that is linear in the node count.
- [Control plane at 400 nodes](control-plane-at-400-nodes.md): batches and publications, measured.
- [Control messages](control-messages.md): one encoding for all of them.
- [etcd load](etcd-load.md): many uploads and waiting clients.
- [Overload](overload.md): keeping leases on starved cores.
- [Cut-off node](cut-off-node-holds-transfers.md): releasing the clients of a node that reaches no peers.
- [Stripes by the worst loss](stripes-by-worst-loss.md): layouts and codes that survive the promised losses.
- [Majority-side writes](majority-side-writes.md): why a cut-off minority stores nothing.
- [Jobs of other histories](jobs-of-other-histories.md): adopting the jobs of a fork or a diverged database.

## Networks and speed

- [Exchange routing](exchange-routing.md): all-to-all messages among 400 machines.
- [Waiting for messages](waiting-for-messages.md): spinning or blocking.
- [Waiting](waiting.md): stragglers and the network.
- [Machine pauses](machine-pauses.md): why an empty exchange is slow within a job.
- [Scaling](scaling.md): from 16 to 400 machines.
- [Sixty seconds](sixty-seconds.md): the first attempt at that target.
- [Full-size runs](full-size-runs.md): 2 billion states in any numbering, and on 40 machines.
- [Where the time goes](where-the-time-goes.md): 400 machines, by phase and by cause.
- [The main job of 0.6.0](main-job-of-0.6.0.md): its runs on 100 and 400 machines.
- [Capacity runs](capacity-runs.md): few machines, and over 2^32 states.
- [Targets on one machine](targets-on-one-machine.md): the runs behind the local figures of 0.5.0.
- [Kernels](kernels.md): the engine's processor time.
- [One machine](single-machine.md): `minimize` against Hopcroft's algorithm.
- [Regressions on one machine](single-machine-regressions.md): `minimize` against 0.4.0.
- [Packer fallback and prefetches](packer-fallback-and-prefetches.md): narrowing that gap.
- [Cost of 0.4.0](cost-of-0.4.0.md): what its fixes cost a job without faults.

## Testing

- [Fault testing](fault-testing.md): checking the clients' history.
- [Progress rules](progress-rules.md): making the harness's rules strict again.
- [Reliable tests](reliable-tests.md): pause points, and cores for each test.
- [Continuous integration](continuous-integration.md): what runs, and how long it takes.
- [Fuzzing](fuzzing.md): a target for each parser.
- [The `ids` generator](ids-generator.md): realistic automata of a known minimal size.
- [Corpus](corpus.md): a guard against fitting to one generator.
