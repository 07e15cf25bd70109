# A leaving worker that was cut off exited with 0 on an old verdict

Date: 2027-01-09. Status: fixed.

An independent check of the core suspected it from the code, and the simulator showed it. A worker had notice, was told that others had copies, and was then cut off. Those others lost their disks. It still exited with the status that lets an operator erase its own.

**Cause.** It kept the leader's last verdict for ever, though the leader withdraws one when copies are lost.

**Fix.** A verdict counts for 3 s after it arrives. After that the worker exits with 3. No shorter time could close the gap, since a copy can also be lost just after the exit.

**Test.** `NoticeTest.workerThatIsCutOffDoesNotTrustAnOldWordThatOthersHaveCopies`. It was not run on real processes.

**Cost.** A worker that loses its leader during notice may exit with 3 though its data is safe.
