# Continuous integration

The package recipe in the manual failed in a clean checkout, because the test packaged a complete build instead. CI also ran no fuzzer, no
released program and none of the large fault schedules, and passed if the fault tests were skipped. It already took 16 minutes on 32 cores, one step after
another.

Single runs of the pieces, at a load average of 70 to 110 on 32 cores:

| piece | processor minutes | test minutes, summed over the parallel processes |
| --- | ---: | ---: |
| clang-tidy, extrapolated from 14 of 407 files | 63 | |
| building both released programs | 46 | |
| the release build | about 42 | |
| building the fuzzers | 23 | |
| fault tests | 31 | 27 |
| unit tests | 7 | at most 19 |
| integration tests, without their nodes | 4 | at most 15 |
| fuzzers | 3 | 8 |

So the tests mostly wait, and the additions mostly compile. The linters and the sanitizer builds now run beside the tests at the lowest priority. All
fault schedules passed under the load above, most of which had the same priority as they did.

- The recipe runs first, in the clean checkout, and the release build continues from its files. It thus costs no second build.
- The released programs are built from the history. Stored binaries would save those minutes, but fit only one distribution and processor.
- pytest-xdist hands each process a run of consecutive tests, and the long schedules are consecutive. They now come first, and go out one at a time.
- A fault that is triggered by a phase can miss it. `interrupted_output` and `hash1` therefore fail unless the traces show an epoch that ended in their step.
  Three of the former's four faults did in its first run.
- CTest orders by the durations of its last run, which a fresh clone lacks. Two engine tests took 290 and 306 s of a run of 415 s on overloaded cores, and started
  after 400 others. `LONG_TESTS` now starts them first. We did not measure the gain; it is at most the 110 s by which the run exceeded its longest test.
- The Python step has almost no idle tail: its tests, with the heavy ones counted twice, take about 1,200 s on 16 processes, and the step took 1,303 s. Only more
  processes would shorten it, and those would share cores.
- The cache of clang-tidy hit for 25 of 25 sampled sources in another clone.
