# Random choices are drawn from ids as they came in

Date: 2027-01-10. Status: standing.

## The problem

A text id's number is its place among the names that were read. Pages that changes drop, or that `--where` leaves out, keep their numbers, so one graph has many numberings. `walks` and `leiden` hashed the number.

## Options

These were weighed from the code, and only the last was built.

| Option | Outcome |
|---|---|
| Number the vertices densely after every load | A pass over all edges, and no reuse of a kept graph's names, for every job with `--where` or changes |
| Leiden reads each neighbour's name to hash it | A remote name for each edge |
| A table of hashes on the vertices | About 30 more bytes a vertex in the plan, also where ids are numbers |
| **Each partition hashes its own names, and shares them through a table that is idle** | Chosen |

Only a vertex that joins a group needs its neighbours' turns, and by then the table of slack is free. The schedule holds hashes where it held ids, so Leiden takes no more memory. A walker carries its start's hash.
Where ids are numbers the hash is the id, so those results are bit-identical to earlier ones.
