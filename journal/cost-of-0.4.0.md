# What the fixes of 0.4.0 cost a job without faults

The deep input `mixed` takes about 0.55 s, or 15%, longer than in the two undisturbed runs of 0.3.0, mostly in its rounds. Which fix costs that was not measured; an earlier build that
spun more while it waited had no such loss. The upload of `ids` takes about a tenth of a second longer. The other differences are within the noise, and the mean bytes that a node sends rose by under 2%.

| input | 1054b69 (0.3.0), seconds | 6c83679 | upload of 1054b69 | upload of 6c83679 |
| --- | --- | --- | --- | --- |
| `ids` | 10.64, 4.91, 4.56 | 5.08, 4.89, 4.75 | 0.91, 0.63, 0.66 | 0.76, 0.73, 0.75 |
| `mixed` | 5.09, 3.81, 3.84 | 4.37, 4.55, 4.39 | 0.77, 0.58, 0.56 | 0.74, 0.70, 0.67 |
| `sink` | 12.65, 11.31, 10.29 | 11.37, 11.13, 11.38 | 2.17, 2.15, 2.00 | 2.30, 2.20, 2.18 |

The two commits ran alternately on 32 otherwise idle virtual AMD EPYC cores, and each result was checked. The host withheld its processors during the first run of 1054b69.

    bench/main_job.py --family FAMILY --states 10000000 --seed 4211 --depth 3000 --repeats 1 --directory /dev/shm

Memory, and clusters of more than these 8 nodes, were not compared. Each bug's file has its costs in disk space and availability.

That earlier build, de6fb90, took 4.51, 3.80 and 4.18 s on `mixed`, against 5.92, 4.08 and 4.31 s for 1054b69 on the same machine.
