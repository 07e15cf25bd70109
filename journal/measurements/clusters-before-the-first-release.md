# Clusters of 100 to 1,000 machines, before the first release

Date: 2027-01-08. Status: standing.

These are the figures that the manual gave for builds before 0.1.0. "This version" is the last of them.

## A crawl of 40B links

Workers are one-core VMs, each also a DataNode with three copies of every block. Three controllers and the NameNode have machines of their
own. The network is tunnelled through the same core. The hosts are shared, and were busy: sets of VMs differ twofold, and one job varies by 15% from run to run. So compare only rows that ran on the same machines.
TLS is on, with `--checkpoint-every 5`. Times are seconds from submit to `_SUCCESS`. **Every row is a single run.**

The input is the generator's `crawl` in zstd files, with over a quarter of the links leaving their partition. The output is Parquet.

| Input | Machines that fail | Whole job | Load | Round | Checkpoint | Output |
|---|--:|--:|--:|--:|--:|--:|
| Numbered pairs | 1 | **847** | 184 | 16.5 | 4.2 | 34 |
| The same graph as rows of URLs, on the same machines | 1 | 2,057 | 1,253 | 16.8 | 4.6 | 115 |
| Another crawl of numbers, on other machines | 2 | 843 | 187 | 16.2 | 4.7 | 42 |

The URLs gave the same bits as the numbers. They took 18 bytes a link, and were stored in two copies to fit these small disks. **One further load of the numbered pairs failed** on ids that could not be decoded, and [the cause is not known](main-job-on-vms.md#a-load-that-failed).

An earlier build ranked a third crawl in 427 s on 100 less busy machines, and in 860 s on 50 others, with the same bits.

On 10 machines with as many links each, `import` loaded the rows of URLs in 594 s and saved them in 139. The next night, from the saved graph with 3% of its pages changed, loaded in 134 s.

## Beside the previous version

These ran in turn on one set of 100 machines. The previous version, ab46c19e, kept edges in the heap, and ran out of memory on a graph like the one above.
**Where it does fit, the two take about as long.** [The journal](main-job-on-vms.md) says where the time goes.

| Input | Version | Whole job | Load | Round | Checkpoint | Output |
|---|---|--:|--:|--:|--:|--:|
| 40B `web` links, zstd to text, one machine fails | This | 480 | 135 | 6.1 | 3.7 | 71 |
| | Previous | 490 | 144 | 7.0 | 6.5 | 67 |
| The same, to Parquet | This | 427 | 125 | 6.7 | 4.2 | 28 |
| | Previous | 450 | 141 | 6.4 | 6.1 | 41 |
| 500M generated `rmat` links, fresh JVMs | This | 62.0 | 23.7 | 0.61 | 0.38 | 9.4 |
| | Previous | 59.0 | 10.8 | 0.71 | 0.48 | 7.3 |
| The same, second run | This | 31.7 | 8.9 | 0.53 | 0.40 | 3.1 |
| | Previous | 41.6 | 8.0 | 0.63 | 0.46 | 8.6 |
| The same, third run | This | 28.4 | 7.1 | 0.51 | 0.31 | 3.4 |
| | Previous | 28.5 | 4.9 | 0.57 | 0.37 | 3.7 |

## On 600 and 1,000 machines

**This version has not run there.** A much earlier one, ce631d0, ranked 40B `web` links on 600 machines in 79 s, with or without a failure.
On 996 it ranked 500M `rmat` links in 26 s with fresh JVMs and 10 s with warm ones, and an empty round took 36 ms. The summaries are in `bench/results/cluster/`.

## Commands

```sh
kit/rig ... --seed 6212 run crawl crawl.parquet:40000M+death@1000
kit/rig ... --seed 6212 run rows rows.parquet:40000M+death@2600
kit/rig ... --seed 6211 run web zstd:40000M+death@900 zstd.parquet:40000M+death@900
kit/rig ... --seed 6211 run light rmat rmat rmat
kit/rig ... --seed 6216 run nights import:4000M@1500 nextnight.parquet:4000M+death@900    # on 10 workers
```
