# No alert fired while the leader served nothing

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the records. The leader waited for `accept-records`, and none of the shipped alerts fired.

**Cause.** Such a leader gives its status, but knows no jobs or data, so the rules had no series.

**Fix.** `tessera_leader_refusing` says whether the scrape's own request for the tables went unanswered, and `TesseraLeaderServesNothing` fires on it. Asking covers every reason alike, also a lease that has ended, where a field in the status would have to know each.

**Test.** `DashboardTest.tablesThatCannotBeListedDoNotCostTheOtherMetrics`, which fails without the fix, `rules-test.yml`, and the case of this name.
