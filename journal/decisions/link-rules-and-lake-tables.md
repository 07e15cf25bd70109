# Cleaning links, and reading lake tables, within the load

Date: 2027-01-08. Status: standing.

## The problem

A team's crawl is a log of fetches in Iceberg or Delta, with links as the pages spelt them. Tessera refused such tables and had no way to clean links, so a Spark job had to rewrite the crawl first.

Only the chosen designs were built. The others were ruled out by reasoning, and have no numbers.

## Rules for links

| Question | Chosen | Not chosen |
|---|---|---|
| The latest record | A first pass deals (source, value, position) to buckets, which tell each split the positions to skip. A stale fetch's targets are never numbered, any type of value works, and rows keep their format | A version in every row: it costs every load, on or off, and the weight's 53 bits cannot hold one. The price of the first pass is that text is decompressed twice |
| Redirects | A table on each worker, applied by the reader, so they come before changes and work for numbers too | A function of ids after numbering. It would be smaller and would serve saved graphs, but needs another pass over all rows |
| `--distinct`, `--internal-weight`, `--reverse` | One stage on built partitions, which an undirected graph with changes had already. Hosts come from the function that `--by` uses on saved graphs | In the reader, which sees neither a source's other rows nor a saved graph |
| Normal URLs | Own code on `HostNames`, with a fast check for URLs that are normal already. crawler-commons gives only the public suffix list | Its normalizer: hosts must have the names that `--by host` and the frontier give them |
| The parser | Trino's, 5 MB with Guava. It has SQL's `=` and a position on every node. Its tree is translated to three kinds of node, and all else is refused | CEL has no `=`; Janino compiles any Java, so safety would rest on a filter; Calcite is far larger |

`--undirected` comes after `--distinct`, since it was documented as applying last. So two pages that link to each other have two edges each way.

*Wrong guesses.* Detecting a header in the table of redirects as in a list of vertices silently took `a b` for one; now the names must mean source and target.
The first pass at first read records as unweighted, and so took a line without its weight for bad although the scan accepted it. Both passes must select alike.

## Tables

The libraries only plan. They run in the driver, on the job's recorded listing, so every epoch finds the same snapshot with nothing new to record. `version-hint.text` and `_last_checkpoint` are overwritten in place, so they are never read.
Each split carries the table's columns and its deletes, and workers use the usual Parquet reader. The libraries' own readers of rows would have been a second input layer, with its own bad records and speed.

**Under a catalog, an Iceberg commit is a file and then a swap in the catalog.** The swap leaves nothing in the directory, so no reader of the directory can tell a writer that died between the two from one that lived.
A commit that lost a race shares its number with the winner, and Nessie's branches mark their metadata, so both are refused. Refusing every such directory, as DuckDB does by default, would close the last gap,
and would refuse most real tables although a directory is promised to work. So that one case stays a known issue. The job then reads one more whole commit, which its writer meant to make.

Iceberg's incremental scan passes over deletes and overwrites without a word, so `--changes-since` checks the history first, and refuses those.
The optional libraries grew from 95 to about 115 MB.

## Measurements

19.5M links of `sites` as rows of URLs, which Spark wrote in each format. One worker of four threads, one round, text output, no start-up cache, in turn.
The machine had a load average of 60 to 90 on 32 processors, so the clock says little: the same load took 7 to 16 s. The processor seconds are those of the whole command, which dilutes any difference in the load.

| Input | Processor seconds | The load by the clock |
|---|---|---|
| Parquet | 37.4, 42.6, 39.7 | 7.4, 16.1, 10.2 |
| Iceberg, of the same files | 34.4, 40.5, 40.8 | 6.7, 12.9, 11.5 |
| Delta | 39.2, 40.5, 34.7 | 7.7, 13.0, 9.5 |
| ORC, once | 35.7 | 14.2 |
| Parquet with `--where`, `--normalize`, `--latest-by`, `--distinct` and `--internal-weight 0.1` | 42.8, 50.8, 49.2 | 10.9, 15.6, 17.9 |

Tables cost nothing that shows. The five rules add 14 to 24% to the command's processor time. **The aim of a third at most for the load is not shown:** by the clock it was 1.5, 1.0 and 1.8 times.
That input is clean and has one fetch for each page, so the slow path of normalizing was not timed. Nor were redirects, `--reverse`, `--by domain` and WAT.

On SeaweedFS, with the Iceberg table and the checkpoints there, those five rules, and one of four workers killed during the load, the ranks were bit-identical to those of the local Delta table.

## What is left

- Time all of it on quiet cores, on dirty URLs, and on small inputs. Any rule for records takes text off its fast path.
- Redirects beyond a worker's memory, and for the links of a saved graph. The first tasks of a step each build the table.
- `--distinct` holds one source's distinct targets in memory, at 28 to 56 bytes each.
- For formulas, compile `Expression` to a class: `Term` interprets boxed values. The grammar has no `==` or `**`, and `sum` needs an operator.
- A split of a wide table carries all its columns. The whole directory is listed, also files that `--where` skips.
- Equality deletes ran only on files that a test wrote, without Iceberg's planning. Name mappings, defaults, Delta's mapping by id and its second kind of checkpoint were not run. WAT ran only on a few records that a test wrote.
- Catalogs; ORC and Avro within Iceberg; vectors from tables and ORC.
- `gs://` is untested: no emulator was found on conda-forge. `abfs://` ran against Azurite, with `fs.azure.abfs.endpoint`, the JDK's HTTP client, and an account named `null`, which is what the connector puts in the path.
