# Graphs as a library

Date: 2027-01-05. Status: standing. [one-input-mechanism](one-input-mechanism.md) adds what all inputs share.

**The problem.** The engine's `table` package imported its `links` package, 28% of the engine served graphs, and the API had a
method for each kind of input. A new kind, such as lines of text, meant changing nine files of the core.

**What the core needs to know.** Reading every use of links in the engine gave three things, and they became its interfaces:

| Interface | What it is |
|---|---|
| `KernelInput` | A table that is loaded by steps, is never saved, and gives each kernel a view |
| `KeyRanges`, `DenseKeys` | Where that table put its keys, so that other tables can be arrays beside them |
| `PreparedExchange` | Messages in a round that belong to the input table, not to a mutable one |

In the API, one generic handle, `Input<V>`, replaces three overloads of `Partition.of`.

**Finding the implementation.**

| Option | Catch |
|---|---|
| The handle implements the engine's interface | A job could not compile without the engine on its class path |
| The handle's factory calls the implementation | The graph API and its implementation would import each other |
| The process passes a list of libraries to the engine | The server, the simulator and the test kit would each name every library |
| **`ServiceLoader`** | A missing library is found when a job starts, not when it is compiled |

`graph` depends on `storage`, not the other way round: reading lines and columns is general, and edges are one use of it.

**PageRank.** `--start` used to be a second kernel built from the first by a function, and `--tolerance` two conditions inside the
kernel. Now earlier ranks are written into the same table that a round would have filled, which costs one more pass, and a rank is
`base + factor * received` in every round. Convergence is an object that does nothing when no tolerance is given. Without `--start`,
the output is bit-identical to before.
