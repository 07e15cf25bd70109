# Input

**Root cause.** A parser or a listing guessed what a file was, and went on when the guess was wrong. The cure is to read a file rightly, or to refuse it and name the cause.

[The index](../../INDEX.md) lists the entries of this folder.
