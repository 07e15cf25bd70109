# A restore hung after a worker's pause

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `restore-hangs-after-worker-pause`. The restore of a backup of many files never ended if a worker paused for a few seconds near its end.

**Cause.** The leader dropped a dead worker's tasks without telling their copies. A copy that was not looked at before the worker came back went on waiting for its answer.

**Fix.** A task that is dropped abandons its copy, which is then begun again. A dropped check of a file is repeated too.

**Test.** `RestoreAfterPauseTest`.

**Cost.** None. No earlier data is affected: such a restore left nothing.
