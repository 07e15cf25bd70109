# Tables and other jobs, in turn with 0.3.0

Date: 2027-01-10. Status: standing.

**The question.** Did tables that can spill, the new load and the output's tasks slow the jobs that they were not made for?

**The answer.** Not clearly. The host grew slower from run to run, and 6d7be6c7 always ran second: it won the first pair by 7%, and lost the others by 6%. So a loss of about 5% cannot be ruled out. All digests were the same in both builds, and no lookup was wrong.

Seconds, on 16 cores of a shared AMD EPYC VM. [The manual](../../docs/performance.md#tables-and-other-jobs) has the commands. The graph's seed was 4417.

| Case | 8e82dd9b | 6d7be6c7 |
|---|---|---|
| `longs`, three rounds | 15.0, 11.6, 13.1 | 11.9, 12.8, 14.6 |
| `strings`, three rounds | 10.6, 8.6, 10.0 | 9.6, 9.8, 11.5 |
| `plain`, seven rounds | 4.1, 3.2, 3.8 | 3.5, 4.3, 4.5 |
| `components`, whole | 9.5, 8.7, 9.6 | 9.0, 9.8, 10.3 |
| `bfs` | 6.1, 6.8, 6.8 | 6.3, 7.4, 7.6 |
| `cdlp` | 15.8, 17.2, 16.8 | 14.2, 17.1, 17.8 |
| `harmonic` | 22.4, 24.4, 26.0 | 21.8, 25.3, 25.8 |
| Single lookups, 99th percentile in ms | 6.2, 6.1, 6.7 | 6.1, 8.0, 7.9 |
| Lookups in batches, millions a second | 1.72, 1.70, 1.41 | 1.68, 1.38, 1.55 |
