# Parsing links

Date: 2027-01-04. Status: standing.

**The problem.** In every native engine that we measured, loading takes several times as long as
all 30 rounds, and GAP spends 65 of its 74 s on parsing. We wanted 1 GB/s a core.

## Options

One thread, files in the page cache, ns of that thread's CPU time a link, reading included.
`bench/storage/ReadLinks.java` on a quiet machine; first pass, then the best of two more.

| Input | Bytes a line | General parser alone | With a loop for plain lines (kept) |
|---|--:|--:|--:|
| `rmat`, 500M links' ids | 17 | 27.3, 27.2 | 17.4, 16.8 (1.03 GB/s) |
| `rmat`, 2 billion links' ids | 18 | 40.5, 38.7 | 27.1, 24.6 (0.75 GB/s) |
| `web`, 40 billion links' ids | 22 | 33.2, 31.5 | 23.8, 20.9 (1.05 GB/s) |
| random 64-bit ids | 41 | 50.6, 47.5 | 40.3, 30.8 (1.33 GB/s) |

Both convert eight digits at a time in a long. The general parser is still there, for weights,
comments, odd spacing and errors. The plain loop returns every 64 lines, so that it is compiled
early and as a whole method; its first pass on `rmat` is hardly slower than the rest. Ids at 2
billion links are the worst case: they have 8 or 9 digits at random, and the two take different
branches.

Throw-away sketches, never part of the product, on the first input. They handle only ids of up to 8
digits, and ran twice each on a busy machine, where the kept parser took 18 to 22.

| Sketch | First pass | Later passes |
|---|--:|--:|
| Only reading, 128 KiB at a time | 3.7-5.5 | 3.0-3.3 |
| A byte at a time | 28-29 | 30-39 |
| Eight digits at a time | 17-18 | 16-19 |
| The same, converting in a second loop that the JIT could vectorise | 17-18 | 16-19 |
| Vector API finds all the gaps first, with AVX-512 | 14-18 | 9-12 |

**A wrong guess:** that moving the multiplications out of the loop would help. It changed nothing,
which suggests that the loop waits for each id's length before it can load the next.

**Why not the Vector API.** It removes that wait, and is nearly twice as fast once warm. But its
warm-up cost 0.2 to 0.4 s, and a thread of the main job parses 31M links, on which it would save
about 0.25 s. It would be worth trying again for long-lived workers.

## Keeping it right

- Lines are not counted while parsing. A bad line is known by its byte position, and only then is
  the file read from its start to find the line's number.
- The JDK's `GZIPInputStream` takes a failed read in a later member's header for the end of the
  file. So we read the headers and trailers ourselves, around the JDK's `Inflater`.
- Jazzer compares the parser with a regular-expression one, at two split sizes: 222,105 inputs, no
  difference. For gzip it found two damaged files that we read to the end while the JDK stops early: a
  member after zero padding, and a wrong header checksum. Both are now errors.
