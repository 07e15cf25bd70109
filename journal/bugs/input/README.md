# Input

**Root cause.** A parser or a listing guessed what a file was, and went on when the guess was wrong. The cure is to read a file rightly, or to refuse it and name the cause.

[The index](../../INDEX.md) lists the entries of this folder.

Where an entry speaks of its case, that is the row of the entry's name in [the tables of input](../../../jobs/src/test/input/README.md). Only those that need processes, a kept graph or the Python client are in `verification/cases`.
