# A loop's state differed after a recovery

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `loop-state-differs-after-recovery`. `Controller.loop` passed its state
through the codec only after a recovery. What a codec does not keep, such as the order of a map, then depended on whether a fault
had happened.

The state is now decoded before every step. `SameAnswerTest.loopStateIsTheSameWithAndWithoutARecovery` shows it. The cost, not
measured, is one decoding for each step.

A job whose state loses something in its codec now always gives the answer that it gave after a fault in its last step. Its
earlier results may differ from run to run. No bundled job has such a state.
