/*
 * A leader of three acts without an operator only on records that have every confirmed write
 * (core.coordinator.DiskCheck). Members 0 and 1 may lose their disks, together or in turn, and any
 * member may restart or fall behind. No worker helps.
 *
 * It takes from disks.pml that a member which joins gets all that those it heard have, and from
 * leases.pml when member 2 may conclude that nothing was written without it.
 */
#ifndef WRITES
#define WRITES 2
#endif
#define LOSSES 3
#define NOBODY 3

typedef Disks { byte at[3] }  /* 0 stands for none */

byte id[3], version[3], confirmed, losses;
bool up[3], votes[3];
Disks known[WRITES + 1];      /* as the records of each version name them */
Disks sources[3];
byte partner[3], givenWith[3]; /* each member's quorum constraint */
bool leased, succeeded;
byte ended = NOBODY;
Disks anchor;

#define KNOWN(m, disk) ((disk) != 0 && known[best].at[m] == (disk))
#define MAJORITY(d) (KNOWN(0, d.at[0]) + KNOWN(1, d.at[1]) + KNOWN(2, d.at[2]) >= 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IN(m) ((m) != out)
#define MAY_VOTE(m) (!IN(m) || (votes[m] && (partner[m] == NOBODY || IN(partner[m]))))
#define CAUGHT_UP(m) (IN(m) && MAJORITY(sources[m]))
#ifdef ABSENT_IS_INTACT
#define INTACT(m) (!IN(m) || KNOWN(m, id[m]) || CAUGHT_UP(m))
#else
#define INTACT(m) ((IN(m) && KNOWN(m, id[m])) || CAUGHT_UP(m))
#endif

hidden byte best, i;
hidden byte byDisks, byLease;

/* All but "out" form a quorum, whose leader checks its records and may then confirm a write. */
inline serve(writes) {
  best = 0;
  for (i : 0 .. 2) { if :: IN(i) -> best = MAX(best, version[i]) :: else fi }
  byDisks = INTACT(0) + INTACT(1) + INTACT(2) >= 2;
  byLease = IN(2) && ended != NOBODY && IN(ended);
#ifndef LEASE_OF_ANY_DISKS
  byLease = byLease && MAJORITY(anchor);
#endif
#ifdef NO_DISK_CHECK
  byDisks = true;
#endif
#ifdef GOAL_GO_ON_BY_LEASES
  assert(byDisks || !byLease);
#endif
#ifdef GOAL_GO_ON_WITH_ONE_NEW_AND_ONE_ABSENT
  assert(!(byDisks && out == 1 && !KNOWN(0, id[0])));
#endif
  assert(!(byDisks || byLease) || best == confirmed);
  if
  :: writes && (byDisks || byLease) && confirmed < WRITES ->
    confirmed++;
    for (i : 0 .. 2) {
      known[confirmed].at[i] = (IN(i) -> id[i] : (byDisks -> known[best].at[i] : 0))
    }
    best = confirmed
  :: else
  fi;
  for (i : 0 .. 2) { if :: IN(i) -> version[i] = best :: else fi }
  leased = out == NOBODY && partner[0] == NOBODY && partner[1] == NOBODY && partner[2] == NOBODY
}

proctype quorum(byte out) {
end:
  do
  :: d_step { MAY_VOTE(0) && MAY_VOTE(1) && MAY_VOTE(2) -> serve(false) }
  :: d_step { MAY_VOTE(0) && MAY_VOTE(1) && MAY_VOTE(2) -> serve(true) }
  :: d_step {
       out == 1 && MAY_VOTE(0) && MAY_VOTE(2) && partner[0] == NOBODY ->
       serve(false); partner[0] = 2; givenWith[0] = id[0]
     }
  od
}

proctype member(byte me) {
end:
  do
  :: d_step {
       up[me] ->
       up[me] = false; votes[me] = false;
       for (i : 0 .. 2) {
         sources[me].at[i] = 0;
         if :: partner[i] == me -> partner[i] = NOBODY; givenWith[i] = 0 :: else fi
       }
       if
       :: me == 2 || (ended == me && succeeded) ->
         ended = NOBODY; succeeded = false;
         for (i : 0 .. 2) { anchor.at[i] = 0 }
       :: else
       fi;
       if
       :: me != 2 && leased ->
         ended = me; succeeded = false;
         for (i : 0 .. 2) { anchor.at[i] = id[i] }
       :: else
       fi;
       leased = false
     }
  :: d_step { !up[me] && me != 2 && losses < LOSSES -> losses++; id[me] = 3 + losses; version[me] = 0 }
  :: d_step { !up[me] -> up[me] = true; succeeded = succeeded || ended == me }
  :: d_step {
       !votes[me] && up[0] && up[1] && up[2] ->
       votes[me] = true;
       version[me] = MAX(version[0], MAX(version[1], version[2]));
       for (i : 0 .. 2) { sources[me].at[i] = (i == me -> 0 : id[i]) }
       skip
     }
  :: d_step {
       up[me] && !votes[me] && partner[me] != NOBODY ->
       votes[me] = true;
       version[me] = MAX(version[me], version[partner[me]]);
       sources[me].at[me] = givenWith[me];
       sources[me].at[partner[me]] = id[partner[me]]
     }
  :: d_step { votes[me] && partner[me] != NOBODY -> partner[me] = NOBODY; givenWith[me] = 0 }
  od
}

init {
  atomic {
    d_step {
      for (i : 0 .. 2) {
        id[i] = i + 1; known[0].at[i] = i + 1; up[i] = true; votes[i] = true; partner[i] = NOBODY
      }
      skip
    }
    run member(0); run member(1); run member(2);
    run quorum(0); run quorum(1); run quorum(2); run quorum(NOBODY)
  }
}
