# A start from the store never ended beside a copy's records

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. Once a copy of a cluster had run, `--from-store --records NAME` fenced the original, and the new cluster waited for ever.

**Cause.** Controllers without records took none if copies had records too, even when an operator had chosen.

**Fix.** An heir heeds only copies of itself. The list to choose from gives the time of each one's last change.

**Cost.** None.

**Tests.** `RecordHistoriesTest.heirTakesTheRecordsThatItWasGivenBesideThoseOfACopy`, and the case `start-from-the-store-never-ends-beside-a-copys-records`.
