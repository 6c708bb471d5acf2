# Testing the seal and the batched uploads

A model that had written none of this code read it, and ran clusters of 3 and 5 nodes.

## What it found

| history | outcome | fix |
| --- | --- | --- |
| All etcd databases lose a part or the symbol names of an upload. The coordinator then reads the job, and another input arrives. | The upload succeeded and replaced what was acknowledged, without `refused_input`. | The coordinator publishes a job before it reads its parts, and an adoption invalidates what it has read. |
| 0.4.0 seals a job despite an unconfirmed upload. After the upgrade, `cluster recover` runs. | `wait` succeeded without a digest, although the input was mixed. | The marks are stored records. A confirmation is another key, because an adoption would undo their deletion. |
| An interrupted run of `nightly.sh` is repeated after a later run with the same `JOB` began. | It replaced that run's upload, or left a sealed job that made all later runs exit with 2. | It creates no job once a later run has the name or has published. |
| Two runs of one input, with different outputs. | The second replaced the default job of the first, which exited with 2. | A name that ends with the digest is shared, without `create`. |

The first fix of the first row only invalidated the coordinator's copy at an adoption. That is too late if the upload comes before any publication reads the job.
Publishing in the check of the parts is too early: an upload can outlast the coordinator that checked it.
The publication before the read costs no read of etcd for a job without parts. Its time is within the noise of a loaded machine
(`bench/control_load.py`, 3 nodes on 4 cores, 3 runs each):

| seconds | without it | with it |
| --- | --- | --- |
| 100 uploads | 2.17 (2.16-2.36) | 2.13 (1.61-2.18) |
| 100 waiting clients | 9.49 (9.28-9.86) | 9.37 (7.92-10.21) |

## What held

- Six clients in four runs of 70 to 100 s, three of them on one name, with `create`, digests, whole inputs and the client of 0.4.0, with and without symbol names.
  Of the commands, 15% were given less than 0.15 s before SIGKILL. The coordinator was killed or paused, all nodes were killed, or etcd was rebuilt, with 3 to 8 s between the faults.
  Each download was compared with `minimize`. No command hung, no deleted ID returned, and no fragment outlived its job.
- 38 nights of `nightly.sh`, with 52 kills at random times, changes of the date, and 4 kills of the coordinator. Each night computed one job.
- Symbol names that arrive while a `submit` without names waits for a paused node: only one of the two succeeds.
