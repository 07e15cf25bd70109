# A recovery needed more room than the run

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the cases `long-history-fails-job-after-recovery` and
`shared-values-fail-job-after-recovery`. The leader sent a new driver the program's whole history in one message. The driver held
it several times over, and sent it all back at the next barrier, after which the leader wrote every page again. With 224 MB of
aggregates its heap filled. The first round of an epoch also carried every shared value at once, and failed if they filled more
than one frame.

The driver now holds no history. It reads the recorded entries about 512 KiB at a time as it replays, and keeps new ones only
until their barrier. The leader keeps entries encoded, writes them in batches of about 8 MiB, and goes on from the recorded pages.
Shared values that might not fit in a round's command go ahead of it, one in each step.
`LongHistoryTest.recoveryWritesNoPageAgain` and `ServingStateTest.sharedValuesThatFillMoreThanAFrameAreRecovered` show these.

The cost, not measured, is a round trip through the driver's pipe for each 512 KiB replayed, and a barrier for each shared value
of a round that carries over 24 MiB. No stored format changed. A job that failed this way kept its checkpoint, and can now be
resumed.
