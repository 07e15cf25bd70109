# A kernel's argument leaked between partitions

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `kernel-argument-leaks-between-partitions`. A worker decoded a round's
argument once for all its kernels, so a kernel that changed an array or a map saw the changes of other partitions, and its answer
depended on the cluster.

Each partition now decodes its own. `SameAnswerTest.eachPartitionGetsItsOwnArgument` shows it. The cost, not measured, is one
decoding for each partition, and one copy in memory for each thread. A large value that kernels only read belongs in a shared
value.

Earlier results of jobs whose kernels changed their argument may be wrong. No bundled job does.
