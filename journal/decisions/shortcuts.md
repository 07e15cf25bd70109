# Bypassing relays

Date: 2027-01-08. Status: standing for the load only. [Rounds no longer take shortcuts](#removed-from-rounds).

**The problem.** Above 128 workers, 92% of the bytes travel twice. On 600 one-core machines a round spent longer in the network and the kernel than in the executor. But a full mesh [never opened on 400 such machines](relays.md), so no job may depend on one.

| Option | Bytes saved on 600 | Verdict |
|---|--:|---|
| Relays that combine totals | 17%, counted over 40B `crawl` links | Not built again. It serves only graphs, needs keys at the relays, and was [removed once](../measurements/optimisations-on-and-off.md) |
| Open the whole mesh, and go direct if all of it opened | 48% | Not built. One bad pair of 180,000 would lose everything |
| **Each pair goes direct if its own connection has opened** | Up to 48% | Kept |

Only rounds that send about 16 KiB a pair or more ask for shortcuts. Workers dial in the background, with a window that shrinks to nothing if dials go unanswered. The leader times one relayed round after 4, 16, 64 and so on, and at once after a round
that took twice as long, and keeps the quicker way. Those trials, the first two rounds and the light ones are relayed, so [the count](changes-in-place-of-totals.md#bytes) for 30 rounds falls by 39%, not 48%.

A receiver cannot know who will send to it, so shortcuts have no counts. Each batch is acknowledged once merged, and its sender holds back its counts until then. That costs a round trip at the end of each round.

**Wrong guess: that ordinary detours would cover lost shortcuts.** When all of them went silent together, neighbours offered detours over connections that were just as dead, and healthy workers were left out as unreachable.
A silent shortcut now goes through the relay that it bypassed, stays there, and gets 20 s in place of 6. It is not used again, and no shortcut carries a detour.

**Wrong guess: that a path which has ever been a shortcut should carry no detour.** Each new grid makes most neighbours of the last one shortcuts, so after a few moves no path could carry one. A path that any epoch has relied on now still does.
Hedged uploads of checkpoints also went to workers outside the writer's row and column first. On a saturated network that opens no new paths, three of four simulated runs lost healthy workers; with both changes none does.

## What is left

- No real network has run this. The simulator shows that it is safe, and bytes were counted, but whether 600 connections a machine are quicker there is unknown.
- Connections stay open, with a greeting every 10 s, even after relays have won.
- On a saturated network of equal links, the simulator leaves out some workers as slow, with or without shortcuts.

## Removed from rounds

Real networks have since run this twice, and it paid on neither. The code is in efe77a3a.

| Run | Through relays | With shortcuts |
|---|--:|--:|
| [A round on 496 one-core machines](../measurements/trials-that-did-not-land.md), in different builds | 3.86 s, 86 MB a worker | 4.78 s, 43 MB |
| [Rounds of one job](overlap-in-rounds.md), whose ways were inferred | 7.7 s for 28.7 GB | 7.4 s for 33.5 GB |

By the first, using a connection once costs as much as relaying 140 KB, and a pair had 87 KB to send. The trials were too noisy to find that out, and each round ended with one more round trip.
So the trials, the uncounted batches and their acknowledgements are gone. All are single runs, and a higher threshold was never timed: rounds that send megabytes a pair on more than 128 workers may lose by this.

**The load keeps them.** It opens one only [once its pair has moved an eighth of a window](small-jobs-on-wide-clusters.md), and uses them for a whole stage. A load of URLs fetches about 9 GB a worker at the target's density, or 18 MB a pair among 500: over a hundred times
that cost. Relayed, [each of those bytes travelled 1.85 times](load-on-wide-clusters.md), on a link that is the load's floor. That is arithmetic: the load has not been timed with and without them.
