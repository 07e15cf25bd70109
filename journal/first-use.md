# A newcomer's try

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
