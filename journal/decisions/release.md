# Releasing, and documents for outsiders

Date: 2027-01-05. Status: standing.

[docs/releases.md](../../docs/releases.md) says what a user gets. The alternatives here were rejected by reasoning, not built.

## Depending on Tessera before it is published

`tessera new` used to refer to the jars by `systemPath`, which gives an IDE no sources and Maven no transitive dependencies.

| Option | Why not, or why |
|---|---|
| Install the jars into the user's local repository | The project would then not build on a colleague's machine or in CI |
| A `file:` repository inside the project, at version 0.1.0 | Maven caches a version for ever. A project made by a later build from source would silently get the earlier jars |
| **The same, with a checksum of the jars in the version** | Chosen. The price is that a mirror of `*` in `settings.xml` hides the repository, as the project's README says |

A release archive has an ordinary repository with the plain version. CI builds the archive, because the first one failed on two Javadoc links
that no test had looked at.

## Compatibility of stored state

`StoredFormatsTest` notices a changed encoding, but cannot show that old data is still understood. So `SavedStateIT` starts the current build on state
directories and backups that each release wrote, and checks the values in them. The rule covers only data that cannot be computed again. Extending it
to batch jobs' checkpoints would fix the layout of graphs and of the program's history, which are what we most often change for speed.

## What a reader who knew only Spark found

An independent reader had the README and the guides, and nothing else. They made 164 edits to sentences that they had to read twice, and asked 19 questions that
only an author could answer. Nine of those were contradictions between pages. For example, one page still denied that a broadcast join exists, and the README
promised that two disks can be lost without saying that this takes three workers. No guide explained `--checkpoint-every`. They did not read the pages on
performance, scaling and architecture.
