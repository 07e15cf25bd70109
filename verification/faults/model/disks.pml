/*
 * Three ZooKeeper members and the guard (server.ensemble.VoteGuard). Member 0 may come back from any
 * number of crashes with an empty disk or any earlier one.
 *
 * ZooKeeper's broadcast is modelled step by step: promise an epoch, synchronise, acknowledge. Any
 * member may believe that any other has won an election, and may give up its leader at any time.
 * What a member acknowledged stays on its way after it crashes. Responders' answers may be stale.
 *
 * Only member 0 is given a guard. A guard only ever holds its member back, so the others can do
 * all that they could with one, and for them a crash is the same as giving up their leader.
 */
#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif

#define NOBODY 3
#define THIRD(a, b) (3 - (a) - (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A position orders histories by epoch, then by their last transaction. */
#define POSITION(m) (disk[m].epoch * 32 + disk[m].zxid)
#define ALL_OF(epoch) ((epoch) * 32 + 31)

mtype = { looking, elected, proposing, syncing, leading, joining, promised, synced, following }

typedef Disk { byte promise, epoch, zxid, writes }
Disk disk[3], backup;

typedef Answer { bool heard; byte holds, mayHold }
typedef Member {
  mtype role;
  byte leader;
  bool caughtUp;
  byte reported;     /* the promise that its responder reports */
  byte partner, from; /* the constraint that it has given */
  byte heldBy, heldFrom; /* and what the partner remembers of it */
  Answer answer[3];
  byte promiseHeard;
  /* As a leader: what each follower has acknowledged, received or still under way. */
  bool connected[3], epochAck[3], syncAck[3];
  byte writeAck[3]
}
Member member[3];

byte confirmed, writes, latestEpoch, latestWrites;

#define SELF member[me]
#define LEADS(m) (member[m].role == syncing || member[m].role == leading)
#define FOLLOWS(m) (member[m].role == promised || member[m].role == synced || member[m].role == following)
#define SERVES(m) (member[m].role == leading || member[m].role == following)
#define ATTACHED (SELF.leader == other && member[other].connected[me])

#ifdef LEADER_REPORTS_ITS_LOG
#define MAY_HOLD(m) (LEADS(m) -> disk[m].epoch * 32 : POSITION(m))
#else
#define MAY_HOLD(m) (LEADS(m) || FOLLOWS(m) -> ALL_OF(disk[m].promise) : POSITION(m))
#endif

/* The guard. */
#ifdef ONE_RESPONDER
#define HEARD_ENOUGH (SELF.answer[other].heard || SELF.answer[third].heard)
#else
#define HEARD_ENOUGH ((SELF.answer[other].heard && SELF.answer[third].heard) \
    || (SELF.partner != NOBODY && SELF.answer[SELF.partner].heard))
#endif
#ifdef NO_FLOOR
#define HAS_ALL(leader, holds) true
#else
#define HAS_ALL(leader, holds) (holds >= SELF.from \
    && (leader == other || holds >= SELF.answer[other].mayHold) \
    && holds >= SELF.answer[third].mayHold)
#endif
#ifdef NO_GUARD
#define CONSENTS(leader, holds) true
#else
#define CONSENTS(leader, holds) (SELF.caughtUp || (HEARD_ENOUGH && HAS_ALL(leader, holds)))
#endif
#ifdef BROKEN_CONSTRAINT
#define MAY_JOIN_WITH(m) true
#else
#define MAY_JOIN_WITH(m) (SELF.partner == NOBODY || SELF.partner == m)
#endif

#ifdef STALE_PROMISE_REPORT
#define PROMISE(epoch) disk[me].promise = epoch
#else
#define PROMISE(epoch) disk[me].promise = epoch; SELF.reported = disk[me].promise
#endif

#define COPY(to, source) to.promise = source.promise; to.epoch = source.epoch; \
    to.zxid = source.zxid; to.writes = source.writes

inline renewPromises() {
#ifndef FORGET_PROMISES
  PROMISE(MAX(disk[me].promise, SELF.promiseHeard));
#endif
  skip
}

inline forgetAnswers() {
  SELF.promiseHeard = 0;
  for (i : 0 .. 2) {
    SELF.answer[i].heard = false; SELF.answer[i].holds = 0; SELF.answer[i].mayHold = 0
  }
  i = 0
}

inline look() {
  SELF.role = looking; SELF.leader = NOBODY; SELF.reported = disk[me].promise;
  for (i : 0 .. 2) {
    member[i].connected[me] = false;
    SELF.connected[i] = false; SELF.epochAck[i] = false; SELF.syncAck[i] = false; SELF.writeAck[i] = 0
  }
  i = 0
}

inline crash() {
  look(); forgetAnswers(); SELF.caughtUp = false; SELF.partner = NOBODY; SELF.from = 0
}

/* What member `me` can do together with `other`. */
proctype pair(byte me, other) {
  byte third = THIRD(me, other), i;
end:
  do
  /* Asking a responder, which also returns the constraint that it holds. */
  :: d_step {
       !SELF.caughtUp && SELF.role == looking ->
       SELF.answer[other].heard = true;
       SELF.promiseHeard = MAX(SELF.promiseHeard, member[other].reported);
       SELF.answer[other].holds = (LEADS(other) -> ALL_OF(disk[other].promise) : POSITION(other));
       SELF.answer[other].mayHold = MAY_HOLD(other);
       if
       :: SELF.heldBy == other -> SELF.partner = other; SELF.from = SELF.heldFrom
       :: else
       fi
     }

  /* Quorum constraints. */
  :: d_step {
       me == 0 && SELF.partner == NOBODY && SERVES(me) &&
           (SELF.leader == other || SELF.leader == me) ->
       SELF.partner = other;
#ifdef CONSTRAINT_WITHOUT_POSITION
       SELF.from = 0;
#else
       SELF.from = (SELF.leader == me -> POSITION(me) : disk[me].epoch * 32);
#endif
       SELF.heldBy = other; SELF.heldFrom = SELF.from
     }
  :: d_step {
       SELF.partner == other ->
#ifndef RELEASE_UNCONFIRMED
       SELF.heldBy = NOBODY; SELF.heldFrom = 0;
#endif
       SELF.partner = NOBODY; SELF.from = 0
     }

  /* As a leader. */
  :: d_step {
       other < third && SELF.role == looking && CONSENTS(me, POSITION(me)) ->
       renewPromises(); SELF.role = elected; SELF.leader = me
     }
  :: d_step {
       SELF.role == elected && SELF.connected[other] && MAY_JOIN_WITH(other) &&
           MAX(disk[me].promise, disk[other].promise) < EPOCHS ->
       PROMISE(MAX(disk[me].promise, disk[other].promise) + 1); SELF.role = proposing
     }
  :: d_step {
       SELF.role == proposing && SELF.epochAck[other] && MAY_JOIN_WITH(other) ->
       disk[me].epoch = disk[me].promise; SELF.reported = disk[me].promise; SELF.role = syncing;
       SELF.epochAck[other] = false; SELF.epochAck[third] = false
     }
  :: d_step {
       SELF.role == syncing && SELF.syncAck[other] && MAY_JOIN_WITH(other) ->
       SELF.role = leading; SELF.syncAck[other] = false; SELF.syncAck[third] = false;
       SELF.caughtUp = true; forgetAnswers();
       assert(disk[me].epoch != latestEpoch); /* An epoch has one leader, */
       if
       :: disk[me].epoch > latestEpoch ->
         assert((disk[me].writes & confirmed) == confirmed); /* who holds every confirmed write. */
         latestEpoch = disk[me].epoch; latestWrites = disk[me].writes
       :: else
       fi
     }
  :: d_step {
       other < third && SELF.role == leading && writes < WRITES ->
       disk[me].writes = disk[me].writes | (1 << writes);
       writes++; disk[me].zxid = disk[me].epoch * 4 + writes
     }
  :: d_step {
       SELF.role == leading && (SELF.writeAck[other] & ~confirmed) && MAY_JOIN_WITH(other) ->
       /* A leader that has been replaced confirms only what its successor holds. */
       assert(disk[me].epoch == latestEpoch || (SELF.writeAck[other] & ~latestWrites) == 0);
       confirmed = confirmed | SELF.writeAck[other]
     }

  /* As a follower. */
  :: d_step {
       SELF.role == looking && member[other].leader == other && MAY_JOIN_WITH(other) &&
           CONSENTS(other, SELF.answer[other].holds) ->
       renewPromises(); SELF.role = joining; SELF.leader = other; member[other].connected[me] = true
     }
  :: d_step {
       SELF.role == joining && ATTACHED && member[other].role != elected &&
           disk[other].promise >= disk[me].promise &&
           (LEADS(other) || POSITION(me) <= POSITION(other)) ->
       if
       :: member[other].role == proposing && disk[other].promise > disk[me].promise ->
         member[other].epochAck[me] = true
       :: else
       fi;
       PROMISE(disk[other].promise); SELF.reported = disk[me].promise; SELF.role = promised
     }
  :: d_step {
       SELF.role == promised && ATTACHED && LEADS(other) ->
       COPY(disk[me], disk[other]); SELF.role = synced;
       member[other].syncAck[me] = (member[other].role == syncing)
     }
  :: d_step {
       SELF.role == synced && ATTACHED && member[other].role == leading ->
#ifdef GOAL_REJOIN_WITHOUT_THE_THIRD
       assert(SELF.caughtUp || SELF.answer[third].heard || !confirmed);
#endif
       SELF.role = following; SELF.caughtUp = true; forgetAnswers()
     }
  :: d_step {
       SELF.role == following && ATTACHED && member[other].writeAck[me] != disk[other].writes ->
       COPY(disk[me], disk[other]); member[other].writeAck[me] = disk[me].writes
     }
  od
}

proctype faults(byte me) {
  byte i;
end:
  do
  :: d_step { SELF.role != looking -> look() }
  :: d_step { me == 0 -> crash() }
  :: d_step { me == 0 -> COPY(backup, disk[0]) }
  :: d_step { me == 0 -> COPY(disk[0], backup); crash() }
  od
}

/* All three begin with empty disks. */
init {
  byte a, b;
  atomic {
    for (a : 0 .. 2) {
      member[a].role = looking; member[a].leader = NOBODY; member[a].caughtUp = (a != 0);
      member[a].partner = NOBODY; member[a].heldBy = NOBODY;
      run faults(a);
      for (b : 0 .. 2) {
        if
        :: a != b -> run pair(a, b)
        :: else
        fi
      }
    }
  }
}
