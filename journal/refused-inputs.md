# A job remembers that it refused an input

## Problem

A script that used one job name every night got the first night's automaton on the second. The uploads exited with 2,
but on their own machines. `submit` found a complete job, and `download` fetched it. A review by a model found this by running the
first recipe of the manual twice.

## Options

| option | result |
| --- | --- |
| Require a digest in every command. | Safe, but it breaks every released script, also those with a new name for each input. |
| A field in the job record. | Any change of the record ends the epoch, so 400 refused uploads would restart a running job 400 times. |
| The node records each 409 that it returns. | It misses the commonest case: another `state_count` is refused by the client, which compares the headers first. It also marks good jobs: two clients that group the same small parts differently get a 409, and resolve it by repeating the upload. |
| **The client reports its final refusal, to a key beside the record.** | Chosen. It covers every refusal in one place, and the same request gives a refused `submit` its `reason`. |

## Limits

- A client that dies before its report is like one that never ran. Only `--expect-input-digest` detects that, so every
  recipe has it.
- A contradicting header counts without a check of the rows behind it, so that the error stays quick.
- A job that ended under 0.1.0 has no hash. An input with the same header cannot be compared with it and is refused,
  but not recorded. After any other refusal, the digest of its result confirms such a job, so that the result stays available.
- Equal rows with other symbol names are not a different input to the job, whose result is right for both. The client
  refuses to replace `JOB.syms`.
