# A frontier's stored queues are converted once

Date: 2027-01-09. Status: in use.

## The problem

Release 0.1.0 had a queue for each spelling of a host. Its successor kept those alive beside the hosts' names, so a URL's queue depended on which queues existed. Blocks were passed, one odd link split a host, and a repeated delete removed another queue.

## Options

| Option | Why not, or why |
|---|---|
| Rewrite checkpoints in the upgrade | The engine would have to know the frontier's tables, and so would a restore |
| Let a gateway move the URLs | Several gateways would race, and crawlers would see half a move |
| Record the conversion in the loop's state | The first idea. But that state's codec is in the saved schemas, and cannot change |
| **Passes of the job's own program, with their progress in a table** | Chosen. They run for an upgrade and a restore alike, and any pass may be saved |

Every checkpoint lies in a step that began by serving. So the program replays that round, and then converts, before any call is answered.

## What no rule can tell

No release recorded whether a key was given. `wiki.` is a host, and `v1.` is a crawler's word. Taking both for hosts would rename words. Taking both for words would lose the completion of a URL that was leased under `wiki.` before the upgrade.
So the conversion records the keys of the queues that held only their own host's URLs. That record never changes, and a gateway asks about an ambiguous key once.

The same record guards `DeleteQueue`. The manual had told operators to delete a stray queue, which would now delete its whole host. Under a former key it removes only the URLs that are spelt so.

## Checks

On real processes, frontiers of formats 5 and 9 were upgraded in place and restored from their backups, with leases and blocks; the cases cover format 8 in place. With 150,000 URLs of 320 bytes to move, the first answer came 2 s after the restore. A large frontier was not measured.
