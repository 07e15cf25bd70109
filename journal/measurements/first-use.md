# A newcomer's try

Date: 2027-01-04. Status: standing.

Someone who had not seen the code used a fresh clone, with the README and the guides alone.

**Tried.** The demo (18 s with the build, and JDK 17 on the path); `tessera new`; label propagation, with a test;
a local cluster of four workers, one killed in round 2; the dashboard; `status`, `logs`, `plan` and `--help`; and
about 25 mistakes. The output after the kill was the same as without it, and the job's timeline showed the fault at
a glance. The test kit named a merge that was not commutative, with an example. Most mistakes got one clear line.

## In the way, and fixed

| What | Now |
|---|---|
| The guides say that an inbox is a table with `Lifetime.ROUND`, and that tables can lie beside a graph. For objects, the first needed seven arguments that no guide showed, and the second was impossible. It took four attempts to compile, and then most reads of a page's own label crossed the network | `objects(name, keys, codec, merge, lifetime)`, shown in the guide. The job took 19 s instead of 39 s, with the same output (2M links, 3 workers, one run each on a busy machine) |
| PageRank, and so the demo, printed `change 0.000000` in every round, as if it had converged | Shown only with `--tolerance`, when it is measured |
| `tessera help run` answered "did you mean cancel?" | It shows the help |
| A class or a jar without `--jar` got a list of the bundled jobs | It gets `--jar FILE CLASS` |
| A stale jar got "give its full name", although the name was full | It is told to build the jar again |
| The model did not say how to read an option, or where a job's printing goes | It does |

## Left

- Nothing says that a kernel is slow because of single remote `get`s. The dashboard shows only *exchange*.
- `run JOB --help` prints the general help, so the options of a job in a jar cannot be listed.
- `cluster up` and `down` take the directory as an argument, and other commands as `--cluster`. It has no default.
- A dead worker vanishes from `status` and from the dashboard's workers. Only the job's timeline and log name it.
- Progress shows every aggregate in every round, so a round whose kernel does not update one shows its identity.
- `new labels` still names its job `Hops`.

# A second try: three jobs on records and published tables

Another new user wrote three jobs from the documents alone, and compared each with a plain program on one thread. No answer was wrong.
Tessera ran on 4 workers of 2 threads, on a busy machine, so the times are rough.

| Job | Tessera | One thread |
|---|---|---|
| Sessions from 8M log lines | 3.2 to 6.3 s | 25 to 28 s |
| Naive Bayes | 2.2 to 3.7 s | 8.1 s |
| 100 rounds of expectation-maximization | 7.1 to 10.1 s | 14 to 17 s |

## In the way, and fixed

| What | Now |
|---|---|
| A job whose only input was a published table printed `Loaded ? vectors of ? dimensions` | It prints the table's version |
| With `--publish`, every round printed `published_rows 0` | The progress line leaves that internal aggregate out |
| The test kit could not test a job that reads a published table | `JobTester.published` takes rows, or the job that publishes them. Keeping tables from one `run` to the next was the other option; it would make a test's result depend on the runs before it |
| The guide to costs recommends a merge that joins lists, which the test kit rejects as not commutative | The error and the guide name `skipMergeCheck`, and the tutorial lists the tester's methods |
| A parser's `DateTimeParseException` failed the job with only a byte offset, even with `--max-bad-records` | The error shows the record and says how to skip it. It still fails the job: skipping on any exception would turn a parser's bug into missing data |
| `Codec.ofRecord` refused a `List<Long>` field | It takes boxed longs, ints, doubles and booleans |
| "There is no published table named X" did not say that a run without `--cluster` starts with none | It does |
| The Javadoc of `Lines.add(String)` said that a line break is written as it is. That held for a plain job, where it split a row in two, but with `--publish` the job failed | A line break in any field of text output fails the job |
| Fields with spaces could not be read back from text output | `--output-format tsv`. It refuses a tab in a field, since the reader knows no escapes |
| A small published table could not be kept whole on each worker, to join with | `Tables.broadcast` builds one copy on each worker, from records or a published table (a00607ba) |
| The documents were wrong or silent on `--output` with named outputs, the column that `table top` ranks by, and the cost of `getAll` (about 3 microseconds a key) | Corrected |

## Left

- The `round` event still has `published_rows`, and the `loaded` event does not name the published table.

# A third try: SALSA by host, and sessions from a click log

A new user wrote both jobs from the documents alone, and used the test kit, jdb, a running cluster and the Java client. Both matched plain loops
(17,000 links; 50,000 clicks). No worker was killed outside the test kit.

**Fixed.** No guide showed a table of objects with text keys, its `Optional` reads, `prefetch` or the codecs; the model now has a tested job that does. The guides also
lacked the arguments of `sendAgainst`, the package of `Row`, and that the bound of `exactSum` covers all keys together, which its error now says too.
A client in the job's own Maven module failed with `NoClassDefFoundError`, because `tessera-api` is `provided` there; the client's guide says to use another module.

**Left.** An exception in a job prints about 20 to 30 lines of stack trace, of which one or two are the job's. The errors for a null or an unsupported field
of a record do not name the field. Records that are not cached print `Loaded the list of 1 input files`.
