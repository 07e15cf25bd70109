# The plan of k-means left out the memory of each vector

Date: 2027-01-10. Status: fixed.

`run` demands 48 bytes of heap for each vector that a worker holds, and `plan` did not count them: 43 GB for 900M vectors (`plan-leaves-out-the-memory-of-each-vector`).
The table's estimate now takes them from the constant that the load uses. `PlanIT` shows it.
