# A full frontier stopped serving

Date: 2027-01-10. Status: fixed.

**Found by** a study of 8e82dd9b. With `--memory 700m` the job failed at 12.7M URLs, with no warning, and then leased, counted and deleted nothing.

**Cause.** Its tables had to fit in memory, and nothing told a service how near that was. Once tables spilled, a full disk would have done the same.

**Fix.** It [refuses new URLs](../../decisions/frontier-on-disk.md) while there is still room to merge, and `status` warns before that.

**Test.** The case `full-frontier-stops-serving`, which fills three small disks, and the tests of serving tables in `SpillTest`. They were written after the fix.

**Cost.** Each worker keeps 512 MiB free, and five times its largest partition.
