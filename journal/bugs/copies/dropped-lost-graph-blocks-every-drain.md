# A lost and dropped graph held up every drain

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. A serving job had begun on the graph, and went on from its store. `drain` waited for the graph's files until that job was cancelled.

**Cause.** A job's pins kept their versions for as long as it lived, though a serving job never reads a kept graph again once it has saved its input.

**Fix.** Once the input is saved, in the job's store too if it has one, only the pins of tables count (`JobRun.needsVersion`). That also frees the disks of a graph that has been replaced.
The pins stay recorded, so that `--attach` still sees that the graph has changed.

**Test.** `KeptGraphFaultsTest.lostAndDroppedGraphOnWhichAServingJobBeganHoldsUpNoDrain`, and the case `dropped-lost-graph-blocks-every-drain`.

**Cost.** None.
