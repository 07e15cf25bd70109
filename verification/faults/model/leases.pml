/*
 * A member of three that keeps running concludes that no write was lost with the other two's disks
 * (server.ensemble.WriteLeases). Those two may end, lose their disks and restart any number of times,
 * and may write without it whenever both vote and the writer's lease is over.
 *
 * It assumes that a lease ends for its holder no later than for its giver, and that a port refuses
 * only while its process is gone. disks.pml shows that a leader has what any running voter has.
 */
bool up[2], votes[2], has[2];   /* has: the write that the survivor lacks */
bool promised[2], trusted[2];   /* a lease, as its giver and as the survivor see it */
bool leasing[2], ended[2], asked[2];
byte successors[2], leader;
bool missed;

proctype other(byte me) {
end:
  do
  :: d_step {
       votes[me] &&
#ifndef LEASE_TO_A_LAGGARD
       !(missed && leader == me) &&
#endif
       /* A lease counts only within an epoch, and joining a new one means catching up. */
       !(missed && !has[me]) ->
       promised[me] = true; trusted[me] = true; leasing[me] = true
     }
  :: trusted[me] = false
  :: d_step { !trusted[me] -> promised[me] = false }
  :: d_step {
       votes[0] && votes[1] && !missed &&
#ifndef UNKEPT_LEASE
       !promised[me] &&
#endif
       true -> leader = me; missed = true; has[0] = true; has[1] = true
     }
  :: d_step { votes[me] && has[me] -> missed = false; has[0] = false; has[1] = false }
  :: d_step { up[me] -> up[me] = false; votes[me] = false; asked[me] = false; promised[me] = false }
  :: d_step { !up[me] -> has[me] = false }
  /* Starting and joining take longer than a lease lasts. */
  :: d_step { !up[me] && !trusted[me] -> up[me] = true }
  :: d_step {
       !up[me] && leasing[me] ->
       leasing[me] = false;
       if
#ifdef ONE_LEASE
       :: trusted[me] ->
#else
       :: trusted[0] && trusted[1] ->
#endif
         ended[me] = true; successors[me] = 0
       :: else
       fi
     }
  :: d_step {
       up[me] && !asked[me] ->
       asked[me] = true; votes[me] = true;
#ifndef ANY_SUCCESSOR
       ended[me] = ended[me] && successors[me] == 0;
#endif
       successors[me] = 1
     }
  :: d_step {
       ended[me] && successors[me] == 1 && votes[me] ->
#ifdef GOAL_GO_ON_WITH_TWO_NEW_DISKS
       assert(!(ended[0] && ended[1]));
#endif
       assert(!missed || has[me])
     }
  od
}

init {
  atomic {
    up[0] = true; up[1] = true; votes[0] = true; votes[1] = true; asked[0] = true; asked[1] = true;
    run other(0); run other(1)
  }
}
