# The states of nightly.sh

**Problem.** The script was limited to 60 lines. Testers, which are models, found six more bugs in it, and two published an older result.
Both came from exceptions to the order of runs, which had been added so that a failed run would not block its input for good.

**Design.** A run is an input, its tables and a `JOB`. Only its own success ends it, and no run changes the record of another.
An earlier run may publish after a later one only if both have the same full digest, which replaces the exceptions.
The job's state is one of six named kinds, and one table of kind and creator decides whether it is used, replaced or left.

| option | why not |
| --- | --- |
| Keep a refused run's record only if a later run exists. | The later run may begin after the refusal, and before the repetition. |
| Identify a run by its command line. | A retry that reads a copy of the input in another directory would count as the latest run. |
| Identify it by the digest of the rows. | A correction of a table would end the record of the killed run before it, whose repetition then publishes the old table. |
| Read the tables before drawing the number. | Parsing a text input can take minutes, which would reorder runs. So a small file keeps the number of a command until then. |
| Copy the number from a record with unknown tables. | This was the first draft. Two runs with different tables could get one number. The record is renamed instead. |
| Compare tables with `wait --timeout 0`, and find them by trying `download` options. | Their exit codes do not tell a missing table from other failures. `status --tables` does. |
| Get the table digest from plain `info`. | It reads all rows, and groups shard files in memory. `info --tables` reads only headers. |
| Append the table digest to the default name only on a conflict. | Two overlapping uploads would see none, and one would be refused. |

**Test.** Seeded sequences pause each attempt before or after a random command, and then kill, resume or overlap it. A model has the order of the runs.
