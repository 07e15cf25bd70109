# A test asked the frontier of an interrupted run

Date: 2027-01-09. Status: fixed. The fault was in the test.

In one full run of the tests, two of the three rows of `SavedStateIT.jobsAndGraphsOfEveryReleaseGoOn` got no URL from an upgraded frontier for a minute. The next run held. Two recent fixes of serving jobs were suspected, wrongly.

**Cause.** The saved frontiers have recorded port 19071. An earlier run of the test had been interrupted, and its cluster still had that port, as its log showed. The first row leased that cluster's URLs for an hour and passed, without having asked its own. The others got none.
Starting such a cluster by hand gives the same three outcomes.

**Fix.** Each test first demands that the port is free. Beside such a cluster all three rows now fail at once, and name the port.
