# What the fixes of 0.4.0 cost a job without faults

No loss of speed exceeds the noise, except perhaps a tenth of a second in the upload of `ids`. The mean bytes that a node sends rose by under 1%.

| input | 1054b69 (0.3.0), seconds | de6fb90 | upload of 1054b69 | upload of de6fb90 |
| --- | --- | --- | --- | --- |
| `ids` | 5.13, 5.28, 4.39 | 5.54, 4.69, 4.90 | 0.71, 0.67, 0.64 | 0.82, 0.74, 0.77 |
| `mixed` | 5.92, 4.08, 4.31 | 4.51, 3.80, 4.18 | 0.64, 0.58, 0.63 | 0.66, 0.58, 0.70 |
| `sink` | 13.58, 10.93, 11.58 | 11.56, 10.46, 12.12 | 2.21, 2.13, 2.25 | 2.37, 2.07, 2.45 |

The two commits ran alternately on 32 otherwise idle virtual AMD EPYC cores, and each result was checked:

    bench/main_job.py --family FAMILY --states 10000000 --seed 4211 --depth 3000 --repeats 1 --directory /dev/shm

Memory, and clusters of more than these 8 nodes, were not compared. Each bug's file has its costs in disk space and availability.

A repetition with 911d308, which spins less, was inconclusive: the host withheld its processors during four of the six runs. In the two others,
1054b69 took 4.49, 4.35 and 12.46 s, and 911d308 took 5.20, 4.78 and 12.96 s.
