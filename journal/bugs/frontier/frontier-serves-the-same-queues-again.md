# A frontier of many partitions served the same queues again

Date: 2027-01-10. Status: fixed.

**Found by** a run on 1,000 workers, with 0.4.0. With 320 partitions, 40 calls for 32 of 640 ready hosts gave 495 hosts no turn, and one host 24.

**Cause.** Only the first partitions get a share of a small call, and their order moved by one for each call.

**Fix.** It moves past those that got a share. Each crawl has its own turn: with one for all, two crawls that alternate on 64 partitions would each keep to one half.

**Test.** `TurnsTest`, and the case of this name, in which 12 hosts now have no turn and none has over 4.

**Cost.** None. Every partition is still asked. **Affected:** crawls that asked for fewer queues than the frontier has partitions were unfair to most hosts.
