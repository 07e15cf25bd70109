# Requests that reach the wrong job

**Root cause.** A request named a job or a table, and the name had meanwhile passed to a later one; or a client guessed what had become of its request. The cure is to resolve a name once, to a submission or a version, and to say when an outcome is unknown.

[The index](../../INDEX.md) lists the entries of this folder.
