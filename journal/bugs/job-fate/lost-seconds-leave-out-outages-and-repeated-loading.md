# `lost_seconds` left out time without a leader, and loading that was done again

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found both on the dashboard. After 20 s without a leader a job was "back after 864 ms". A death that delayed a load of URLs by 3.8 s had "60.5 ms lost".

**Causes.** A new leader went on with the job's clock from its last event. And a first load was taken to keep all its work, so only the gap between epochs counted.

**Fix.** Each worker reports how long it went between two leaders. The new leader adds the shortest of those times to the job's age and to its interruption. Dates were no option: the last record of an idle serving job may be days old, and a write every second would make every copy of a controller's disk an old one.

A load now names its sections: each wave of tasks, the drafts, the exchange of keys, and the files for the store. `RepeatedLoad` counts from the start of the interrupted section until the load is back there, less the time of the results that survivors still hold of it.

**Tests.** `CostOfFaultsTest.timeWithoutALeaderCountsAsLost`, `StoredLoadTest.loadThatIsDoneAgainCountsAsLost`, and `LoadFaultsTest.readingThatSurvivorsKeepIsNotLostTime`, which also bounds the figure from above. All were seen to fail without the fix.

**The first fix** kept only the latest gap, so a leader that died before the job had recovered hid the outage before it. An independent check found that (`outage-before-a-brief-leader-is-not-lost`). Workers now report the gaps before the last eight terms, and a recovery counts those since the job last ran. `CostOfFaultsTest.outageCountsOnceThoughTheNextLeaderDiesBeforeTheRecovery` was seen to fail without that.

**If every worker restarts too,** nobody has timed the outage. Pages of events now have the date of their write, and a batch job goes by the last. `CostOfFaultsTest.outageInWhichEveryMachineRestartedCountsAsLost` was seen to fail without that.

**Limits.** For a serving job, which may have been idle, such an outage still does not count (`ServingOutageTest`, a known bug). The figure for a load is an estimate, and a new leader does not know which sections were finished before it.
