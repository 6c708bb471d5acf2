# A seal names its input

## Problem

A job's name can still hold the parts of an earlier input. Up to 0.4.0, `submit JOB` sealed whatever covered all states, and the nodes tried to notice
a failed replacement: each upload announced itself, renewed a mark every 2 s, and was confirmed by later uploads of the same states or paths.
Testers (models) got past that mechanism more than ten times. The last case could not be fixed: a failed upload of one invalid file looks the same whether the
next upload corrects it or adds another part. An upload that never reaches a node leaves no mark at all.

## Options

| option | result |
| --- | --- |
| More marks. | No mark can record a command that never ran. |
| Require the digest. | Safe, but only a writer that computes digests, or a second pass over all parts, has one. |
| Require an ID from `create`. | Safe, but it adds two steps to `submit JOB FILE`. |
| **Accept any of the three: the whole input, the digest, the ID.** | Chosen. `upload; submit JOB` is the only sequence that breaks. |

The node knows only two identities. A client with the whole input has compared every part with the job's by the keyed hash, and then sends the digest that it computed.
The digest does not cover symbol names, so it goes with their hash.

## Races

| history | what stops it |
| --- | --- |
| A machine of the previous run uploads after `create`. | It lacks the ID, or has the replaced one. Both requests by which a client learns an ID (`checks`, `uploads`) refuse a created job. |
| A script reads the ID of an implicitly created job from its status. | Only the ID of a created job identifies an input. A client that looked an ID up sends it as `observed_job_id`. |
| A `create` request is repeated, or delayed past a later `create`. | The client draws the ID, and a replaced ID has a tombstone. |
| A `create` gives up, and its first request arrives after a later `create`. | That ID has no tombstone. So the request names the job that it may replace. |
| A part with symbol names arrives between the check of the names and the seal. | The seal's transaction requires that the job still has none. |
| Two inputs are uploaded under one ID. | Not preventable. If they overlap, `refused_input` blocks the job, and the ID does not override that. |
| 0.4.0 sealed a mixed job, and only its mark kept `download` from succeeding. | A mark on a sealed job reads as `refused_input`. A `submit` that identifies the input drops it. |

## Clients of 0.4.0

Their `submit JOB INPUT` and `submit JOB` send the same final request. Refusing both would break the commonest safe command. Accepting both for a job that was
once uploaded whole would give the second night the first night's result. A time limit on that record only narrows the window.
But each of their commands starts by looking up the job's ID. So a whole upload of such a client leaves a record, any lookup deletes it, and their submission requires it.
If another command's lookup falls between the two requests, the `submit` exits with 2, and can be repeated.

## nightly.sh

The script went from 224 lines to 58. A run's file has its number, job and ID, which replaces the search in a log and in the list of jobs. `jq` replaces the parsing by `grep`.

A run used to protect its job from the clean-up of other runs by a fake upload, renewed each minute, which also became the headline of the status page.
Now the clean-up spares every job that ended less than a day before its own, by the cluster's clocks; no run lives that long. That keeps more than seven jobs if more than seven end in a day.
An empty job from `create` as a lease was rejected: it is the same trick.
