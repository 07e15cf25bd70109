/*
 * Five ZooKeeper members and the guard (server.ensemble.VoteGuard). Members 0 and 1 may crash, and
 * come back with their own disks, earlier ones or empty ones. No step depends on time.
 *
 * All five begin by serving in epoch 1. Any member may believe that any other has won an election,
 * and may give up its leader at any time. What a member promised or acknowledged is still counted
 * after it has crashed. A recovering member may act on its answers at any later time.
 *
 * There are two crashes, and a member collects its answers at one instant. With ONE_BY_ONE anything
 * may happen between two answers, and there is one crash. Both at once are too many states.
 *
 * With CONSTRAINED, member 0 may make a quorum constraint with any two partners. It counts only while
 * both hold it, so here it ends as soon as one does not. There are two crashes, and no other way to
 * recover: both ways at once are too many states. Members 2 and 3 are alike, so some pairs are left out.
 *
 * With FEIGNED_END, member 0 may also take partners for dead that still hold its constraint, as
 * behind a firewall that refuses connections. It then recovers through them only with its own disk.
 *
 * Only members 0 and 1 are given a guard, for the reason that disks.pml gives.
 */
#ifndef EPOCHS
#define EPOCHS 2
#endif
/* One crash is enough to show each planted bug, and shows it sooner. */
#if AS_BUILT || CONSTRAINED || ONE_VOUCHER || GOAL_NEW_LEADER_AFTER_TWO_CRASHES || GOAL_FOUR_DISKS_HIDE_A_WRITE
#define CRASHES 2
#else
#define CRASHES 1
#endif

#define MAY_CONSTRAIN (CONSTRAINED || FEIGNED_END || ONE_VOUCHER || UNKEPT_CONSTRAINT || NO_START || GOAL_RESTART_WITH_TWO_DOWN)

#define FORGETFUL 2
#define NOBODY 5
#define BIT(m) (1 << (m))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))

/* A position orders histories by epoch, then by whether they have the one write. */
#define POSITION(m) (member[m].epoch * 4 + member[m].write)
#define ALL_OF(epoch) ((epoch) * 4 + 3)

mtype = { looking, proposing, syncing, leading, invited, synced, following }

typedef Member {
  byte promise, epoch, write; /* its disk */
  mtype role;
  byte leader;                /* NOBODY once the connection has ended */
  byte acks;                  /* as a leader: who has acknowledged the present phase */

  /* Its guard. It collects answers with one candidate in mind, and may start over at any time. */
  bool recovering, consents, allServe;
  byte candidate, heard, holds, floor, promiseHeard
}
Member member[5];

bool written, confirmed, latestHasWrite;
byte latestEpoch = 1, crashes;

/* Member 0's constraint: the set of its partners, or 0, and the position at which it starts. */
byte partners, from;

#ifdef UNKEPT_CONSTRAINT
#define ALLOWS(m, others) true
#elif FEIGNED_END
#define ALLOWS(m, others) true
#else
#define ALLOWS(m, others) ((m) != 0 || partners == 0 || (partners & (others)) != 0)
#endif
#define HAS_QUORUM(l) (COUNT(member[l].acks) >= 2 && ALLOWS(l, member[l].acks))

#define SELF member[me]
#define LEADS(m) (member[m].role == syncing || member[m].role == leading)
#define SERVES(m) (member[m].role == leading || member[m].role == following)
#define ACTIVE(m) (LEADS(m) || member[m].role == synced || member[m].role == following)
#define HOLDS(m) (LEADS(m) -> ALL_OF(member[m].promise) : POSITION(m))
#define MAY_HOLD(m) (ACTIVE(m) -> ALL_OF(member[m].promise) : POSITION(m))
#define TRUSTS(m, l) (!member[m].recovering || (member[m].consents && member[m].candidate == (l)))
#define CONSENTS(m, l) (TRUSTS(m, l) && ((m) == (l) || ALLOWS(m, BIT(l))))
#define PROMISE_OF(m) MAX(member[m].promise, member[m].promiseHeard)

#ifdef ANY_THREE_ANSWERS
#define HEARD_ENOUGH (COUNT(SELF.heard) >= 3)
#elif defined(TWO_THAT_SERVE)
#define HEARD_ENOUGH (COUNT(SELF.heard) == 4 || (COUNT(SELF.heard) >= 2 && SELF.allServe))
#else
#define HEARD_ENOUGH (COUNT(SELF.heard) == 4 || (COUNT(SELF.heard) == 3 && SELF.allServe))
#endif

inline forgetAnswers(m) {
  member[m].consents = false; member[m].allServe = false; member[m].candidate = NOBODY;
  member[m].heard = 0; member[m].holds = 0; member[m].floor = 0; member[m].promiseHeard = 0
}

inline look(m) {
  member[m].role = looking; member[m].leader = NOBODY; member[m].acks = 0;
  for (i : 0 .. 4) {
    if
    :: member[i].leader == m ->
      member[i].leader = NOBODY;
      member[i].role = (member[i].role == invited -> looking : member[i].role)
    :: else
    fi
  }
  i = 0
}

inline join(m, l, as) {
  look(m); member[m].promise = PROMISE_OF(m); member[m].role = as; member[m].leader = l
}

inline catchUp(m) { member[m].recovering = false; forgetAnswers(m) }

inline givePromise() {
  SELF.promise = member[other].promise; SELF.role = looking; SELF.leader = NOBODY;
  member[other].acks = member[other].acks | BIT(me);
  if
  :: HAS_QUORUM(other) ->
    member[other].epoch = member[other].promise; member[other].role = syncing; member[other].acks = 0
  :: else
  fi
}

#define ASKS (SELF.recovering && !SELF.consents && SELF.candidate != NOBODY && !(SELF.heard & BIT(other)))
#define HEARD_CANDIDATE (SELF.candidate == me || (SELF.heard & BIT(SELF.candidate)))

inline startOver(l) {
  look(me); forgetAnswers(me); SELF.candidate = l; SELF.holds = (l == me -> POSITION(me) : 0)
}

inline hear() {
  SELF.allServe = SERVES(other) &&
      (SELF.heard == 0 || (SELF.allServe && SELF.promiseHeard == member[other].promise));
  SELF.heard = SELF.heard | BIT(other);
  SELF.promiseHeard = MAX(SELF.promiseHeard, member[other].promise);
  if
  :: other == SELF.candidate -> SELF.holds = HOLDS(other)
#ifndef NO_FLOOR
  :: else -> SELF.floor = MAX(SELF.floor, MAY_HOLD(other))
#else
  :: else
#endif
  fi;
  if
  :: HEARD_CANDIDATE && SELF.holds < SELF.floor -> forgetAnswers(me)
  :: HEARD_CANDIDATE && SELF.holds >= SELF.floor && HEARD_ENOUGH ->
#ifdef FORGET_PROMISES
    SELF.promiseHeard = 0;
#endif
#ifdef GOAL_REJOIN_WITHOUT_THE_FIFTH
    assert(COUNT(SELF.heard) == 4 || !confirmed);
#endif
    SELF.consents = true; SELF.allServe = false; SELF.heard = 0; SELF.holds = 0; SELF.floor = 0
  :: HEARD_CANDIDATE && SELF.holds >= SELF.floor && !HEARD_ENOUGH -> SELF.floor = 0
  :: else
  fi
}

/* Member `me` believes that it has won. Once two others have connected, it picks its epoch. */
proctype candidacy(byte me, a, b) {
  byte i;
end:
  do
  :: d_step {
       CONSENTS(me, me) && CONSENTS(a, me) && CONSENTS(b, me) && ALLOWS(me, BIT(a) | BIT(b)) &&
           PROMISE_OF(me) < EPOCHS && PROMISE_OF(a) < EPOCHS && PROMISE_OF(b) < EPOCHS ->
       join(me, NOBODY, proposing); join(a, me, invited); join(b, me, invited);
       SELF.promise = MAX(SELF.promise, MAX(member[a].promise, member[b].promise)) + 1
     }
  od
}

/* What member `me` can do together with `other`. */
proctype pair(byte me, other) {
  byte i;
end:
  do
#if ONE_BY_ONE
  /* Asking a responder, which may just have given up its leader. */
  :: d_step { ASKS -> hear() }
  :: d_step { ASKS && ACTIVE(other) -> look(other); hear() }
  :: d_step { SELF.recovering -> startOver(other) }
#endif

  /* A candidate counts promises only on the connections that were open when it picked its epoch. */
  :: d_step {
       SELF.role == invited && SELF.leader == other && member[other].role == proposing &&
           POSITION(me) <= POSITION(other) ->
       givePromise()
     }
#ifdef LATE_PROMISES
  :: d_step {
       CONSENTS(me, other) && member[other].role == proposing &&
           PROMISE_OF(me) < member[other].promise && POSITION(me) <= POSITION(other) ->
       join(me, other, invited); givePromise()
     }
#endif

  /* From then on anybody may join it, and takes its history. */
  :: d_step {
       CONSENTS(me, other) && LEADS(other) && PROMISE_OF(me) <= member[other].promise &&
           !(ACTIVE(me) && SELF.leader == other) ->
       join(me, other, synced);
       SELF.promise = member[other].promise; SELF.epoch = member[other].epoch;
       SELF.write = member[other].write;
       if
       :: member[other].role == syncing -> member[other].acks = member[other].acks | BIT(me)
       :: else -> SELF.role = following; catchUp(me)
       fi;
       if
       :: member[other].role == syncing && HAS_QUORUM(other) ->
         member[other].role = leading; member[other].acks = 0; catchUp(other);
         assert(SELF.epoch != latestEpoch); /* An epoch has one leader, */
         if
         :: SELF.epoch > latestEpoch ->
           assert(SELF.write || !confirmed); /* who holds every confirmed write. */
#ifdef GOAL_NEW_LEADER_AFTER_TWO_CRASHES
           assert(!(confirmed && member[0].recovering && member[1].recovering));
#endif
           latestEpoch = SELF.epoch; latestHasWrite = SELF.write
         :: else
         fi
       :: else
       fi
     }
  :: d_step {
       SELF.role == synced && SELF.leader == other && member[other].role == leading ->
       SELF.role = following; catchUp(me)
     }
  :: d_step {
       SELF.role == following && SELF.leader == other && member[other].write && !confirmed ->
       SELF.write = true; member[other].acks = member[other].acks | BIT(me);
       if
       :: HAS_QUORUM(other) ->
         /* A leader that has been replaced confirms only what its successor holds. */
         assert(SELF.epoch == latestEpoch || latestHasWrite);
         confirmed = true; member[other].acks = 0
       :: else
       fi
     }
  od
}

#define MAY_CRASH (me < FORGETFUL && crashes < CRASHES)

#if FEIGNED_END
#define MAY_FORGET (MAY_CRASH && me != 0)
#else
#define MAY_FORGET MAY_CRASH
#endif

#define UNTOUCHED(m) (member[m].promise == 1 && member[m].epoch == 1 && !member[m].write)

inline crash() {
#ifndef ONE_VOUCHER
  if
  :: partners & BIT(me) -> partners = 0; from = 0
  :: else
  fi;
#endif
  look(me); forgetAnswers(me); SELF.recovering = true; crashes++
}

#define SERVED_WITH(m) (!member[m].recovering && member[m].epoch >= SELF.promise)
#define BOUND (partners == (BIT(a) | BIT(b)))
#define BEST(l) ((l) == me -> POSITION(me) : HOLDS(l))
#define COVERS(l) (SELF.recovering && BOUND && BEST(l) >= MAX(from, MAX(POSITION(a), POSITION(b))))

/* A partner that may hold more than the candidate has given up its leader before it answers. */
inline hearPartner(m, l) {
  if
  :: m != l && MAY_HOLD(m) > SELF.holds -> look(m)
  :: else
  fi;
  SELF.promiseHeard = MAX(SELF.promiseHeard, member[m].promise)
}

inline hearPartners(l) {
#ifdef GOAL_RESTART_WITH_TWO_DOWN
  assert(!confirmed);
#endif
  startOver(l); SELF.holds = BEST(l); hearPartner(a, l); hearPartner(b, l);
  SELF.consents = true; SELF.holds = 0
}

/* Member `me` promises to join no quorum without `a` or `b`, and after a crash asks only those. */
proctype constraint(byte me, a, b) {
  byte i;
end:
  do
  :: d_step {
       partners == 0 && SERVED_WITH(a) && SERVED_WITH(b) &&
           (SELF.role == leading || (SELF.role == following && (SELF.leader == a || SELF.leader == b))) ->
       partners = BIT(a) | BIT(b);
#ifndef NO_START
       from = (SELF.role == leading -> POSITION(me) : SELF.promise * 4)
#endif
     }
  :: d_step { BOUND -> partners = 0; from = 0 }
  :: d_step { COVERS(me) -> hearPartners(me) }
  :: d_step { COVERS(a) -> hearPartners(a) }
  :: d_step { COVERS(b) -> hearPartners(b) }
  od
}

proctype alone(byte me) {
  byte i, other, silent;
end:
  do
  :: d_step { SELF.role == leading && !written -> SELF.write = true; written = true }
#ifdef GOAL_FOUR_DISKS_HIDE_A_WRITE
  /* So after a loss of power no rule can let four go on: their disks are the same without it. */
  :: assert(!(confirmed && UNTOUCHED(0) && UNTOUCHED(1) && UNTOUCHED(2) && UNTOUCHED(3)))
#endif
#if ONE_BY_ONE
  :: d_step { SELF.recovering -> startOver(me) }
#elif !MAY_CONSTRAIN
  :: atomic {
       SELF.recovering ->
       select (other : 0 .. 4);
       select (silent : 0 .. NOBODY);
       d_step {
         if
         :: silent != me && silent != other ->
           startOver(other);
           if
           :: other != me -> hear()
           :: else
           fi;
           for (other : 0 .. 4) {
             /* Giving up gains a member nothing else, so it does that only to lower its answer. */
             if
             :: other != me && other != silent && ASKS ->
               if
               :: silent == NOBODY && MAY_HOLD(other) > SELF.holds && POSITION(other) <= SELF.holds -> look(other)
               :: else
               fi;
               hear()
             :: else
             fi
           }
           if
           :: !SELF.consents -> forgetAnswers(me)
           :: else
           fi
         :: else
         fi;
         other = 0; silent = 0
       }
     }
#endif
  :: d_step { MAY_CRASH -> crash() }
  :: d_step { MAY_FORGET -> crash(); SELF.promise = SELF.epoch }
  :: d_step { MAY_FORGET -> crash(); SELF.promise = 1; SELF.epoch = 1; SELF.write = false }
  :: d_step { MAY_FORGET -> crash(); SELF.promise = 0; SELF.epoch = 0; SELF.write = false }
  od
}

init {
  byte first, m, a, b;
  atomic {
    if
    :: first = 0
    :: first = 4
    fi;
    for (m : 0 .. 4) {
      member[m].promise = 1; member[m].epoch = 1; member[m].candidate = NOBODY;
      member[m].role = (m == first -> leading : following);
      member[m].leader = (m == first -> NOBODY : first);
      run alone(m);
      for (a : 0 .. 4) {
        if
        :: a != m ->
          run pair(m, a);
          for (b : a + 1 .. 4) {
            if
            :: b != m -> run candidacy(m, a, b)
            :: else
            fi;
#if MAY_CONSTRAIN
            if
            :: m == 0 && a != 3 && !(a == 1 && b == 3) -> run constraint(m, a, b)
            :: else
            fi
#endif
          }
        :: else
        fi
      }
    }
    first = 0
  }
}
