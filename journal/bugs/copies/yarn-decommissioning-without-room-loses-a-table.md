# Decommissioning all workers of a full queue lost what was saved

Date: 2027-01-09. Status: fixed.

**Found by** reading [an earlier fix](yarn-decommissioning-loses-a-table.md), and then shown on a real YARN. A published table and an acknowledged update were lost.

**Cause.** With no room for a successor, the workers had nobody to hand over to, and a cluster on YARN had no store unless each job named one.

**Fix.** `up` makes a store in its staging directory, as the default for all jobs. That also covers the preemption of many workers at once. `down` deletes it.
A staging directory that is not on HDFS gets none, since the nodes may be unable to write there.

**Test.** The case of this name, seen to fail without the fix, and `YarnIT.whatIsSavedIsAlsoOnHdfsByDefault`. The earlier case now gives `--ephemeral`, so that it still depends on the hand-over.

**Cost.** Updates, tables and graphs wait for HDFS, and so stop when delegation tokens expire. Saved files and built partitions count towards the user's quota. On one busy machine a small PageRank with `--publish` took 6.0 s in place of 3.6, in single runs. A frontier's latency was not measured.
