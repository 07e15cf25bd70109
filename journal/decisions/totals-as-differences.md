# Totals as differences, measured again

Date: 2027-01-05. Status: partly replaced by [changes-in-place-of-totals](changes-in-place-of-totals.md): only `DeferredTotals` is left.

**The problem.** On 100 one-core VMs, half of the slowest worker's round went to the network: its tunnel, the kernel, TLS, and time that the host took away meanwhile.
A worker sends 65 MB a round for 40B `web` links, and 190 MB for a `crawl`. [Coding totals as differences](../replaced/bytes-of-a-round.md) had been
[removed](../measurements/optimisations-on-and-off.md) because it saved under 5% on 16 VMs. But there a byte cost 5 ns, and here about 20.

## What was built

`Differences` is the simpler of the two earlier forms. Each end keeps 16 bits of every key's last sum, and the differences go through the packing that plain values use.
It takes about 70 lines with its calls, where the earlier one took 300. It is used only between different machines, and only while a worker's memory budget has room. The histories take
at most a sixteenth of a heap, which the bins give up.

## Measurements

The same job varies by 15% from run to run on these hosts, which hides such a gain. So a test build switched the coding on in odd rounds and off in even ones, and
switched `DeferredTotals` every four rounds. Figures are means over 9 to 11 rounds of one job, without the first six and those after a checkpoint. "Busy" is for the mean worker.

| 40B links on 100 VMs | `web`: a round, s | Busy, s | MB sent | `crawl`: a round, s | Busy, s | MB sent |
|---|--:|--:|--:|--:|--:|--:|
| Plain totals | 7.16 | 4.25 | 66 | 16.8 | 9.2 | 200 |
| **Differences** | 6.67 | 3.87 | 42 | 14.3 | 8.1 | 148 |
| Totals merged as they arrive | 7.06 | 4.16 | | 16.0 | 9.1 | |
| Totals deferred | 6.73 | 3.93 | | 15.3 | 8.3 | |

Rounds are about half of the job on `web` and two thirds on `crawl`, so differences save about 3% of the first and 8% of the second. They stay for `crawl`.
The `web` ranks had the same hash as in a run without them. Each history was two rounds old in this test, so the real gain is a little larger. On `crawl` only about two thirds of the keys find room.
On a network where bytes are cheap, the coding costs a little processor time and gains nothing.

**Wrong guess: that a far target should count for more in a range's cost.** By these figures a total costs as much as 20 edges, and `RowSummary` counts 8. With 20, one worker of the
`crawl` took 26 to 30 s a round, against 16 to 17 with 8. Those are single runs, and 8 stays.
