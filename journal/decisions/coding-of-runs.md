# The coding, sorting and merging of runs of names

Date: 2027-01-10. Status: standing.

## The problem

At the target the scan took 192 s and the merge of names 58, [of 444](../measurements/the-target-at-c3728c66.md). For each link they computed for 340 and 125 ns, and forwarded 6.2 bytes of names, at about 22 ns a byte.
The aim was a third less by that price. **It is missed: the price fell by about a sixth on generated URLs, and by less on real ones.**

The figures below are processor time of one thread of a busy Xeon, where the target's machines take about 1.55 times as long. A harness ran the product's classes, old and new in turn in one JVM, and these are medians of seven or more.
They move by 5% between sittings. The scan reads one of the target's files, with 4,096 cells. The merge takes 34M links of `sites`, whose visits are dealt to 17,000 runs, as one cell.

| ns a link; bytes a name in runs | aa94e8a0 | Now |
|---|---|---|
| Scan of the target's slice | 214; 25.5 | 190; 17.6 |
| Its merge | 85 | 73 |
| Scan of `crawl` | 194; 16.4 | 177; 12.3 |
| Scan of fully shuffled rows | 490; 25.4 | 415; 17.3 |
| Scan of ids that are no URLs | 123; 2.2 | 108; 2.1 |
| The slice with real hosts and paths, without words | 208; 29.3 | 201; 29.1 |
| Scan and merge on one machine, where nothing is compressed | 162 and 34 | 148 and 30 |

The third to the last row lack the last change, which overlaps cache misses.

## What each change gains by itself

| Change | Gain |
|---|---|
| The end that a key shares with the one before is left out, and lengths are kept apart from text | 6% of the bytes. A sixth of zstd's time, which the extra pass mostly takes back |
| Words from the pilot are replaced by codes of two bytes (`Vocabulary`) | 24.0 to 15.9 bytes a name, for about the time that zstd is spared |
| Lengths of long keys are not compressed | About 10 ns a link, for 1.7 bytes a name. That is narrow: 15 ns of the target's machines against 10 |
| Sites are sorted first, and a host is reversed once for a streak of its names (`NameSorter`) | 12 to 15 ns a link |
| Words are looked up in four short loops, and cut by a vectorised one | 6 ns a link. As one loop of 62 instructions the lookup was 8.6% of the scan on real machines |
| Blanks are found in loops that the compiler vectorises (`ByteMasks`) | 5 ns a link on `crawl`. Nothing on `sites`, since menus are now scanned too |
| Keys, positions and rows are prefetched, or written in loops of their own | 7 ns a link |
| A radix heap in place of the tree of losers | 126 to 90 ns a key with 200 runs, and 325 to 283 with 17,000 |
| A chunk's array of names grows to 288 MiB, and not to 512 | About 1 GB of a worker's heap, by calculation |
| Chunks outlast their epoch, by weak references | Each death in the scan made about 1.5 GB of them garbage, by calculation. The effect on peak memory was not measured |

On 24 machines of four cores, the words and the heap alone took the merge from 47 s to 38, and the scan from 152 s to 157, in single runs. The median worker's peak memory fell from 12.1 GB to 9.8, with that day's other changes; under faults it was still 12.0. The kernel's share of the scan fell from 24% to 20%, so there a forwarded byte cost about half of the 22 ns.

**Short jobs gain nothing that shows.** A JVM's first merge takes about 0.4 s more, since there is more to compile. With 93M links on four workers of one busy core each, the load took 20.5 to 24.0 s, against 19.8 to 23.5.
The hashes agreed, and the scan fetched 3.4 bytes a link for 4.8. The whole job on one quiet machine was not timed.

## Words help generated URLs far more than real ones

The generator has 4,096 words, all equally common. A block of 500 names meets few of them twice, so zstd spells them out. Real lists were cut into blocks of 500 sorted names; words were learnt from every other block, and tried on the rest.

| Bytes a name | Names | Before | Now, without words | With words |
|---|--:|--:|--:|--:|
| The slice | 240,000 | 25.5 | 25.1 | **17.9** |
| Titles of Wikipedia (FSST's `dbtext/wiki`) | 100,000 | 11.0 | 10.3 | **9.8** |
| Links posted to Hacker News | 17,000 | 29.3 | **29.3** | 29.0 |
| A crawl (Snappy's `urls.10K`) | 10,000 | 18.5 | **18.2** | 19.1 |
| Linked data (`dbtext/urls`) | 100,000 | 6.8 | **6.6** | 7.1 |
| DBpedia and Wikipedia (`dbtext/urls2`) | 30,000 | 18.5 | **18.1** | 18.7 |

So the driver tries its words on blocks that it has not learnt from, and keeps them only if they save 5%. The bold figures are what it would choose. **Four of the five real lists get no words.**
A pilot at the target sees 170,000 names of all kinds, which is more than any of these gives, but no real crawl of that size was tried. A slice whose paths were drawn from the two real crawls fell from 29.3 bytes to 23.9, which flatters, since its paths repeat.

Real words are uneven, so their codes would repay entropy coding. In a trial with that, and with words seen only once, the links of Hacker News fell from 28.3 bytes to 25.5. Try it first when a real crawl is at hand.

Learning holds up all workers for about half a second.

## Other codings

For the slice. The price is ns a name: compressing, decompressing and 14 for each byte.

| | Bytes | Price |
|---|--:|--:|
| Front coding and zstd at level 1, as before | 25.5 | 596 |
| Hardly any search for matches | 28.0 | 594 |
| Least matches of 4 or 7 bytes | 25.6, 25.7 | 658, 584 |
| Level 3, or level -1 | 25.0, 36.1 | 842, 788 |
| A trained dictionary of 110 KiB, at level 1 or 3 | 23.9, 20.7 | 628, 817 |
| Lengths apart | 24.5 | 564 |
| And shared ends left out | 24.0 | 531 |
| And codes of words within the text, or apart, without the time to find them | 15.5, 14.0 | 340, 271 |

zstd's own settings all cost the same within a few percent, or more. What is left for it in generated URLs is mostly their numbers, on which it just breaks even. Coding those as differences should save 14 ns a link, but would fit only the generator.

## What failed

- **Passing a run's streak through the first level of a merge in one copy** gained 2% of the merge ([the code](../prototypes/streaks/partial-merge.diff)). Skipping the tree of losers for a streak had gained nothing.
- **One level for 17,000 runs** was no quicker with the heap than two. Groups of 64 or 32 runs were 2 to 8% slower than those of 128.
- **The JDK's comparison over whole vectors, and copies of 128 bytes,** in the table of names: nothing that showed. Nor did prefetching the place of new names, or huge pages for zstd's window.
- *A wrong guess:* that replacing words would save 60 ns a link. It took 120 ns a name where I had counted on 55. These cores run about six instructions a nanosecond, and bounds checks are a fifth of them.

## What is left

Of the scan, zstd of the input is 27%, of which its checksum is 4 and its copies 3. The coding of runs is 18%, keys and their sort 17%, the table 16%, the fields 10%, and rows 4%.
Of the merge, the heap is 30%, compressing the dictionary 18%, and unpacking the runs 22%. No Java loop is 5% of the scan.

A name is still sent 2.8 times. The repeats come from other workers' visits to its site, so an exact numbering cannot leave them out.
