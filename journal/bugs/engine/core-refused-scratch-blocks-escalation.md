# After a refused scratch file, a job never got more nodes

Found by a tester, which is a model. `submit --workers 1` on five idle nodes stayed `stalled` at round 0, although each disk had four times what admission demands.

**Cause.** A shortage after a refused scratch write was a plain transient error, which asks for no more memory. And the write was refused because
scratch files left free the fragments of the whole job divided by the workers, although all nodes store them.

**Fix.** The error has its own kind, which excludes the node and backs off as before, and also asks for more memory. The reserve is the node's
share among all healthy nodes.

**Cost.** Such a job can use more nodes than `--workers` asks for.

**Tests.** `FaultResponseTest.ShortageAfterARefusedScratchFileBringsMoreNodes`, `AdmissionTest.ScratchFilesLeaveFreeOnlyTheirNodesShareOfTheFragments`.
