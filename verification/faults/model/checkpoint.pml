/*
 * The checkpoint protocol and a takeover (core.coordinator.checkpoint, server.metadata).
 *
 * Two controllers each lead for a term, and neither ever learns that its term is over: that covers
 * a pause of any length. Requests to the metadata store may be sent again and arrive late. The leader's
 * directives reach the workers at any later time, in any order, and power may fail at any moment.
 * ZooKeeper is one linearizable store here; disks.pml is about keeping it so.
 */
#define CHECKPOINTS 2             /* a term */
#define STAMP(term, n) ((term) * 4 + (n))
#define BIT(stamp) (1 << (stamp))
#define BEFORE(stamp) (BIT(stamp) - 1)

/* The metadata store. */
byte term, version, recorded;

/* The files on the workers' disks, by checkpoint. */
short unsynced, durable;

/* The latest checkpoint that anyone was told is saved. */
byte confirmed;

/* A write that its sender gave up on, and sent again. */
typedef Straggler { byte term, version, checkpoint }
Straggler straggler[2];

/* A directive under way from each leader: files from before `settled` go, but for those in `keep`. */
typedef Directive { byte settled; short keep }
Directive directive[2];

#if defined(NO_FENCE)
#define ADMITS(t, v) true
#elif defined(FENCE_BY_TERM_ALONE)
#define ADMITS(t, v) (term == (t))
#else
#define ADMITS(t, v) (version == (v))
#endif

inline direct(upTo, files) {
  if
  :: directive[me].settled = upTo; directive[me].keep = files
  :: skip /* An earlier one is still under way. */
  fi
}

proctype controller(byte me) {
  byte myTerm, myVersion, restored, saving, n;

#ifdef READ_BEFORE_CLAIM
  restored = recorded;
#endif
  atomic { term++; version++; myTerm = term; myVersion = version }
#ifndef READ_BEFORE_CLAIM
  restored = recorded;
#endif
  if
  :: term != myTerm -> goto done
  :: else
  fi;
  atomic {
    assert(term != myTerm || restored >= confirmed); /* Recovery resumes from the last one saved. */
    direct(STAMP(myTerm, 1), BIT(restored))
  }

  for (n : 1 .. CHECKPOINTS) {
    atomic { saving = STAMP(myTerm, n); unsynced = unsynced | BIT(saving) }
#ifndef RECORD_BEFORE_SYNC
    end_saving: durable & BIT(saving);
#endif
#ifdef SWEEP_BEFORE_RECORD
    atomic { direct(saving + 1, BIT(saving)) }
#else
    /* The epoch may end while the write is under way, and either checkpoint may then be needed. */
    atomic { direct(saving + 1, BIT(restored) | BIT(saving)) }
#endif
    if
    :: d_step {
         straggler[me].term = myTerm;
         straggler[me].version = myVersion;
         straggler[me].checkpoint = saving
       }
    :: skip
    fi;
    atomic {
      if
      :: ADMITS(myTerm, myVersion) -> recorded = saving; version++
      :: else ->
        if /* The term node says whether the straggler got through. */
        :: term == myTerm && version == myVersion + 1
        :: else -> goto done
        fi
      fi;
      myVersion = version
    }
    atomic {
      restored = saving;
      confirmed = (saving > confirmed -> saving : confirmed);
      direct(saving + 1, BIT(saving))
    }
  }
done:
}

proctype network(byte from) {
end:
  do
  :: d_step {
       straggler[from].checkpoint ->
       if
       :: ADMITS(straggler[from].term, straggler[from].version) ->
         recorded = straggler[from].checkpoint; version++
       :: else
       fi;
       straggler[from].checkpoint = 0
     }
  :: d_step {
       directive[from].settled ->
#ifdef SWEEP_WITHOUT_HORIZON
       durable = durable & directive[from].keep
#else
       durable = durable & (directive[from].keep | ~BEFORE(directive[from].settled))
#endif
     }
  od
}

proctype disks() {
end:
  do
  :: d_step { unsynced -> durable = durable | unsynced; unsynced = 0 }
  :: d_step { unsynced -> unsynced = 0 } /* Power fails. */
  od
}

proctype promises() {
end:
  if
  :: atomic { recorded && !(durable & BIT(recorded)) -> assert(false) } /* It can be restored. */
  :: atomic { recorded < confirmed -> assert(false) }                   /* It never goes back. */
#ifdef GOAL_TAKEOVER
  :: atomic { confirmed == STAMP(2, CHECKPOINTS) -> assert(false) }
#endif
  fi
}

init {
  atomic {
    run controller(0); run controller(1); run network(0); run network(1); run disks(); run promises()
  }
}
