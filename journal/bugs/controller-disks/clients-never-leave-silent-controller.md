# Clients with short timeouts never left a silent controller

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `python-never-leaves-silent-controller` and `java-client-never-leaves-paused-leader`. With a timeout of 3 s in Python or 1 s in Java, every call failed for as long as one controller was paused.

**Cause.** Both clients forgot a controller's silence when a call ended. Python raised its error before moving on, and Java looked for another leader only once a single request was 1.5 s old.

**Fix.** Python moves on before it raises. Java counts the silence across requests.

**Tests.** `LeaderConnectionTest.aPausedLeaderIsLeftByRequestsThatAllHaveShortTimeouts`, and `test_next_call_avoids_the_controller_that_used_up_the_timeout` in Python.

**Cost:** none. **Affected:** no results.
