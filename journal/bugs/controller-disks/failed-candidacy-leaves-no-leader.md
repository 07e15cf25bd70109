# After a failed candidacy, no standby took over from a paused leader

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the core, as `failed-candidacy-leaves-no-leader`. With the leader paused on busy cores, nobody led for 180 s, though two controllers were up.

**Cause.** A candidate that failed closed its listener, and at once reserved that port again. The port was not free yet, so the member took it for lost and restarted. It then distrusted its disk, and waited for the paused controller.

**Fix.** It tries for the port for 10 s before it gives it up.

**Test.** `PortReservationTest`.

**Cost.** A port that another program has really taken is noticed 10 s later. **Affected:** no data or result.
