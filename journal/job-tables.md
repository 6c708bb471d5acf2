# The tables of a job

## Problem

Release 0.5.0 put the label table and the byte classes under the hash of the symbol names, and so under rules that were made for names. Testers (models) found six ways in which
a table was stored by a refused command, ignored, adopted, or locked a complete result. The digest did not cover the tables at all.

## A digest that covers the tables

| option | result |
| --- | --- |
| Add the tables' hash to the 64-bit sum. | Today's digests would be invalid for jobs with tables, or both sums would have to pass, and a mismatch could not name its cause. |
| A second option, `--expect-table-digest`. | Every script between the compiler and `submit` needs another argument. |
| **Append 16 digits of the tables' hash.** | Chosen. It fits wherever a digest is passed on, also in a job's name. The client compares it with the job's hash, so it works with older clusters. |

## What confirms an ambiguous job

| option | result |
| --- | --- |
| Nothing, as in 0.5.0. | Any client with other tables destroys a complete result. |
| A successful `submit` clears the mark. | The refused client's `download` with the digest would then get the other tables. The next refusal locks the job again. |
| Only the full digest. | No script of 0.5.0 has one, and forged rows can have the job's. |
| **The ID and the digest; or the full digest, unless rows have collided.** | Chosen. A refused client has no ID, unless it shared that of `create`. For that case the ID stops standing for the tables in `submit`. |

`download` with a shared ID and 16 digits does not check the tables: its table options are outputs. The marks of 0.5.0 do not say whether rows or tables differed, so they count as collisions.

## A whole input without tables

It must be refused after the same rows with names, because numeric text is then another input. It must pass if it has passed before. Accepting it for created jobs alone was the first idea,
but `upload` of all parts, `upload` of one with tables, and the first command again locks a job without `create` as well. Refusing the second command would break uploads from many machines
that add the label table at the end. So the job records whether its tables came with a whole input, in which case no whole upload can have preceded them.

## The model

`test_job_command_model.py` predicts the exit code, the stored parts and tables, and the result of each command. CI runs 4 seeds of about 65 commands. Another 60 seeds, with 4,290 commands, passed once.

## A refused submit with inputs

One transaction for the parts and the seal would have to hold 65,536 parts, and bypass the coordinator. Instead the node applies the seal's checks of coverage, digest and tables before it adds the parts,
and that of the capacity if they bring names or tables.
A concurrent command can still make the seal fail afterwards, and so can the capacity for rows alone; the job then is as after an `upload`.
