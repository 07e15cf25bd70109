# Silent workers stranded a job whose store was sound

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** All workers fell silent together. The leader then answered a read with an update that the store lacked, so the job would not go back to its store by itself.

**The cause.** A copy that silent workers held up passed for an outage of the store, in which reads may go ahead of it.

**The fix.** They may only once each of the job's workers has been heard since the copy became overdue. Having the client repeat the read was tried first. That took another checkpoint, and so overstated the store's lag.

**The test.** `ConfirmationTest.workersThatAllFallSilentShowNoReadAheadOfASoundStore`, seen to fail without the fix.

**The cost.** The first read of an outage may wait one heartbeat more.
