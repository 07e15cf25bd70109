# On a user's ensemble, a new controller was listed before it had the jobs' jars

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools, as `controller-is-listed-before-it-has-jars`. An operator who replaced the disks in turn, and trusted `status`, could lose every copy of a jar.

**Cause.** A controller announced itself once it knew of no jar that it lacked. That was also true before it had heard which jars are in use.

**Fix.** It first waits for a leader's heartbeat, which has that list. One that cannot write to its disk still announces itself, with that problem.

**Test.** `JarsTest.aReplacedControllerAnnouncesItselfOnlyOnceItHasTheJar`.

**Cost.** A controller is listed up to a heartbeat later. **Affected:** a job whose jar was lost so waits until any job is run with that jar.
