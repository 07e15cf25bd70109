# Making a checkpoint cheaper

Date: 2027-01-04. Status: standing.

**The problem.** At 67M links a machine, a checkpoint is 24 MB a machine. With three copies it took about two rounds
from barrier to record on eight machines, and made the round beside it over twice as long. The aim is half a round.
**It is still missed:** a checkpoint now takes 1.1 to 1.4 rounds there, and costs the job about a third less.

Figures are from PageRank on 536M `web` links on eight one-core VMs, with TLS. A plain round on the same VMs drifted
between 0.44 and 0.83 s within the hour, so only neighbouring figures compare.

## Where the time goes

A checkpoint is processor time on the slowest machine, and most of that is the network. With three copies, a machine
spent about:

| | ms | How it is known |
|---|--:|---|
| Packing, checksum and copying into messages | 40 to 60 | The saving thread's own clock |
| Writing 71 MB to the page cache | 45 to 105 | `perf`; up to 60% is the kernel finding fresh pages |
| Sending 47 MB and receiving as much | 300 to 450 | `perf`: the event loop, kernel and tunnel, shared out by bytes between rounds and checkpoints |
| Waiting for one fsync | 10, at worst 107 | Timed around each; this includes waiting for the core |

The round that runs beside it takes the rest. **Wrong guess: that a slow disk sets the time.** So not waiting for
the slowest disk was not built: it needs one more stripe, and bytes are the cost.

## What was built

The writer keeps its checkpoint file whole, and sends four stripes and their exclusive or to five others: 1.25 times its bytes
in place of 2. Two lost disks either spare the writer's, or take at most one of the five. Reed-Solomon 6+2 was
weighed and not built. It sends 1.17 times if the writer holds a stripe, but then no survivor has its own checkpoint file, and
one death would have every machine fetch all of its state. Here only the dead machine's checkpoint file travels.

Three of the six disks can destroy a checkpoint file in ten ways, where three copies have one. So a job that serves keeps
copies, and so do checkpoint files too small to fill a row of stripes.

One job of 254 rounds took turns among the variants, eleven checkpoints each. A plain round took 0.54 s.

| | Checkpoint: median, worst | The round beside it |
|---|---|--:|
| Three copies | 0.91, 1.09 | 1.28 |
| Four stripes, at most 12 MiB ahead of their holders | 0.70, 0.81 | 1.04 |
| The same, with an answer to every eighth append only | 0.65, 0.75 | 1.03 |
| **Four stripes, 48 MiB ahead (kept)** | **0.61, 0.78** | **1.01** |
| and fewer answers | 0.59, 0.74 | 1.03 |
| and six stripes | 0.58, 0.61 | 0.99 |
| and the next round held until the checkpoint file is durable | 0.46, 0.47 | 0.97 |

Later and in whole jobs, the kept form took 0.80 and 0.86 s (1.3 rounds), against 1.22 and 1.18 s (2.2 rounds) for
copies; in fresh JVMs it took 1.02 s. Each of those four jobs lost a worker and its disk in the middle of the third
checkpoint. The restore step took 0.31 and 0.21 s from stripes, and 0.43 and 0.21 s from copies, the next checkpoint
completed, and the striped runs' ranks had the undisturbed run's hash.

## What lost

The first four are in eead07e, and e3754ad removes them.

- **Holding the next round** gives the best ratio, 0.85, and here made no round longer. But it makes nothing cheaper,
  and with a slow disk the core would stand idle while a round waits.
- **Six stripes** gain little, and double the ways in which three disks can destroy a checkpoint file.
- **Fewer answers** are within the noise once the writer may run ahead.
- **Differences from the last checkpoint.** Ranks converge, so five checkpoints took 189, 160, 144, 131 and 121 MB. The
  median went from 0.87 and 0.80 s to 0.82 and 0.71 s. That does not pay for a fourth array of values, and for a restore
  that reads up to five segments.
- **Tighter packing** was not built. At 3 billion pages a rank has 28.4 significant bits, worked out on a small graph at
  that scale, and takes 30.4. Almost no two ranks are equal.
- **HDFS** (`--checkpoints`, a DataNode on each worker, a file for each checkpoint file) took 1.48 s, where three copies on the
  workers' disks had just taken 0.97 s. A stream kept open was not tried: it would still send every byte twice.

## What is left

[slow-holders](slow-holders.md) continues from here.

Even with the core to itself a checkpoint takes 0.85 of a round, since it must send each machine's 24 MB at least once,
and a round there sends 12 MB. Half a round needs fewer bits in a rank, or a network that costs less processor.

On 1,000 machines with 500M links a checkpoint file is 68 KB, and none of this helps. With checkpoint files of that size, eight VMs took 44 ms
beside rounds of 32 ms. For 1,000 checkpoint files, passing the last report and making the manifest took about 30 ms on one
busy core, and 350 ms the first time, before it was compiled. Nothing here was measured on more than eight workers.

## Who holds what

Groups used to be dealt out over the whole cluster, so one death changed nearly all of them, and a large network does not
open so many new paths ([scale](../measurements/scale.md)). They are now dealt out within a row of the grid, unless that would put
copies on fewer racks. A restore fetches by the grid's two hops first, and asks a holder that was left out of the epoch last.
