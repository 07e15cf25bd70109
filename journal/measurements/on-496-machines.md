# The new design on 496 real machines

Date: 2027-01-08. Status: standing.

**The question.** Does Tessera work on 1,000 machines, and what do a small job, a ledger through faults, and 40B links with a death cost there?
The load of tasks had run on 144 workers at most, and the simulator does not show what connections and slow machines cost. Only 500 machines could be had, so **nothing ran on 1,000.**

**The answer.** On 496 workers every answer was right, and **356f5e24 was slower than 05501d78 in every case that both ran.**

```sh
kit/rig ... --seed 6212 run n rmat rmat empty crawl.parquet:40000M+death@400 ledger+chaos@240
```

These are single runs on the same one-core VMs, the new build first. Its `crawl` job named six slow VMs and the old build's none, so the hosts may have been busier then.

| Case | Build | Whole job, s | Load | Round | Checkpoint | Output | Moves | Idle | Core-seconds |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 500M `rmat` links, fresh | 05501d78 | 33.8 | 14.0 | 0.40 | 0.36 | 4.7 | | 56% | 16,750 |
| | 356f5e24 | 46.3 | 21.1 | 0.41 | 0.30 | 5.9 | 2.5 | 60% | 22,963 |
| The same, warm | 05501d78 | 17.5 | 5.3 | 0.28 | 0.25 | 1.7 | | 59% | 8,690 |
| | 356f5e24 | 21.8 | 8.6 | 0.25 | 0.25 | 3.7 | | 66% | 10,805 |
| 40B `crawl` links, a death | 05501d78 | 221 | 55 | 3.83 | 1.21 | 10.5 | | 45% | 109,552 |
| | 356f5e24 | 294 | 71 | 4.28 | 1.25 | 8.8 | 22.5 | 48% | 145,713 |

An empty round took 84 ms before, and 111 now. Both builds gave the hashes e79758b55d9f639a and 9f303150ffbcda6b. The ledger was exact through nine crashes, pauses and cuts, in 111 s.

Where the 73 s went:

- **Rounds, about half.** [Shortcuts](../decisions/shortcuts.md) opened to all 495 peers. A worker sent 43 MB a round in place of 86, yet spent 1.56 s in the kernel and the tunnel in place of 1.26.
- **Leaving out five slow workers,** 22.5 s. It read input again although they were alive.
- **The load,** 16 s. The mean worker spent 4 s more in the executor, 5 more in the network and 6 more idle.

Later changes have not been timed at this size.
