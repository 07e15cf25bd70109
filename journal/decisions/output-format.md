# Cheaper output

Date: 2027-01-05. Status: partly replaced by [parquet-output](parquet-output.md): the JDK now formats doubles.

**The problem.** Output was a tenth of the main job on 600 machines: 8 to 10 s for 5 million lines a machine, or 1,700 ns a line. On 100
machines each writes 30 million. Formatting was 125 ns of that. The rest goes with the bytes: a line has 33, and with three copies each
machine sends and receives every byte twice, at about 7 ns each time. So only fewer bytes can save much.

All figures here are from a 32-core machine that was busy with other work (load 20 to 80). Nothing was run on a cluster.

## Formatting

This formatter has since been removed: see [parquet-output](parquet-output.md).

| `bench/jmh/run OutputLines` | ns a line |
|---|--:|
| `StringBuilder` alone, without the copy to bytes and the fingerprint that the old code added | 70 |
| Straight into bytes, eight digits at once by multiplications; fingerprint and thread check included | 64 to 67 |
| The same, with a table of four digits (kept) | 53 (one run of three: 77) |

Doubles use Schubfach, as the JDK does, so the text is byte for byte what it was and known hashes still hold. `DecimalTest` agreed with
`Double.toString` on 240 million doubles, among them every power of two and of ten and their neighbours. **Wrong guess: that the JDK's
formatting was the 125 ns.** It is little over half; and five dependent chains of multiplications a line were no faster than its loops.

Not built:

- **A fixed 17 digits**, 34 ns in a throw-away loop. Ranks need 16.6 digits on average, and on a cluster 0.4 more bytes cost about what it saves.
- **Dropping the decimal point** (`12345678901234567E-26`) saves one byte in 33, and nobody could read a rank.
- **Only the digits that the fixed-point sum supports.** That is about ten at three billion vertices, and would save a fifth of the bytes.
  But a value would no longer read back as the one that the job computed.

## Compression

Real ranks of a `web` graph, scaled to three billion vertices; 33.6 bytes a line as plain text.

| | Bytes a line | ns a line |
|---|--:|--:|
| zstd level -1 | 20.5 | 144 |
| **zstd level 1** | **11.3** | **102** |
| zstd level 1, matches of 7 or more in a table of 1,024 | 10.6 | 92 |
| zstd level 3, its default | 12.7 | 239 |
| zstd level 7 | 12.0 | 772 |
| **gzip level 1** | **12.7** | **324** |
| gzip level 6, its default | 11.9 | 1,998 |
| gzip, Huffman coding only | 15.9 | 247 |

**Wrong guess: that higher levels give smaller files.** Short matches among random digits cost more than the digits do. The tuned level 1
is 6% smaller still, but would miss the long repeats of URLs, so plain level 1 serves every job. Text stays uncompressed by default, since
scripts read it. Parquet refuses the option.

## To HDFS

`bench/output/run`: 10 million lines from a fresh worker that shares one core with three DataNodes, three runs each, in turn
([raw](../../bench/results/output-one-core.csv)). All outputs had one checksum.

| | Seconds | Worker's processor, s | MB written | Worker's peak memory, MB |
|---|--:|--:|--:|--:|
| ce631d0 | 4.6, 4.8, 6.8 | 2.6 to 3.0 | 335 | 412 to 500 |
| New formatting | 3.3, 4.4, 5.0 | 1.8 to 2.6 | 335 | 449 to 515 |
| And packets reused (kept) | 3.5, 3.6, 4.5 | 1.7 to 2.1 | 335 | 337 to 341 |
| And zstd | 3.3, 3.3, 4.1 | 2.6 to 3.2 | 113 | 335 to 352 |

The loopback interface makes bytes cheap here, so zstd only breaks even (an earlier run: 3.6 to 3.9 s against 3.5 to 3.6). At 7 ns at each
end of two hops, its 22 fewer bytes should save about 600 ns a line for 100 spent: 15 s of 30 million lines. That is an estimate; the rig's
case `zstdout` measures it. Plain text on a cluster can gain only the 70 to 100 ns of formatting and garbage.

What is left in the worker is flat: the JIT compiler 27%, Hadoop's client 35%, formatting 17%, the copy for rewriting 5%.

## Memory

A thread that writes holds 128 KiB of text, 480 KiB for HDFS and 5 MiB of packets in flight, and with zstd a window of 512 KiB.

After a fault, a part's fields are held back until they prove the same as before ([hdfs-output](hdfs-output.md)). They were held in the
heap, up to a 32nd of it, and a larger part was written again. The main job's parts on 100 machines are near that limit, when memory is
scarcest. Now they spill to a temporary file through 256 KiB, and a full disk only means that the part is written again. Holding the formatted
text would have been simpler, but is nearly twice the bytes and pays for compression that is then thrown away. Comparing chunk by chunk and copying
the equal ones from the earlier file needs no disk, but fails as soon as lines come in another order.
