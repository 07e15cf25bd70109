/*
 * Re-replication of one checkpoint file, and a drain (core.store.Repair).
 *
 * Two controllers each lead for a term, and neither learns that its term is over. Each may copy the
 * file to new holders, and may confirm the drain of worker 0. Tasks and directives reach the workers
 * at any later time, and power may fail at any moment. checkpoint.pml covers the fence itself.
 *
 * A file has two holders among three workers here. A set of workers is a bit mask.
 */
#define WORKERS 3
#define NAMES 6
#define BIT(n) (1 << (n))

/* The metadata store: the file's name and holders, and whether worker 0 is drained. */
byte term, name = 1, holders = 3;
bool drainRecorded;

/* By name, the workers that have been told to write the file, have written it, and have synced it. */
byte told[NAMES], unsynced[NAMES], durable[NAMES];

/* The operator was told that worker 0 can be switched off. */
bool drainConfirmed;

/* One directive under way from each leader to each worker: names before `settled` go, but for `keep`. */
typedef Directive { byte settled, keep }
Directive directive[2 * WORKERS];

#define KEEP(w) ((myHolders & BIT(w) -> BIT(myName) : 0) | (KEEPS_COPY && (targets & BIT(w)) -> BIT(copy) : 0))
#ifdef SWEEP_UNFINISHED_COPY
#define KEEPS_COPY false
#else
#define KEEPS_COPY true
#endif

inline direct(upTo) {
  if
  :: d_step {
       for (w : 0 .. WORKERS - 1) {
         directive[me * WORKERS + w].settled = upTo;
         directive[me * WORKERS + w].keep = KEEP(w)
       }
       w = 0
     }
  :: skip /* An earlier one is still under way. */
  fi
}

proctype controller(byte me) {
  byte myTerm, myName, myHolders, copy, targets, w;
  bool drained;

  atomic {
    term++; myTerm = term; myName = name; myHolders = holders;
#ifndef FORGET_DRAIN
    drained = drainRecorded;
#endif
    direct(2 * myTerm)
  }
  if
  :: atomic { term == myTerm -> drained = true; drainRecorded = true }
  :: skip
  fi;
  if
  :: atomic {
       if
       :: targets = 6
       :: !drained -> targets = 5
       fi;
#ifdef SAME_NAME
       copy = myName;
       told[copy] = told[copy] | (targets & ~myHolders);
#else
       copy = 2 * myTerm;
       told[copy] = targets;
#endif
     }
     /* Another copy is abandoned, or an epoch ends, which moves the horizon past this name. */
     atomic { direct(2 * myTerm + 1) }
#ifdef RECORD_FIRST_COPY
     end_copying: durable[copy] & targets;
#else
     end_copying: (durable[copy] & targets) == targets;
#endif
#ifdef SWEEP_BEFORE_RECORD
     atomic { myHolders = 0; direct(2 * myTerm + 1) }
#endif
     atomic {
       if
       :: term == myTerm -> name = copy; holders = targets
       :: else -> goto done
       fi
     }
     atomic { myName = copy; myHolders = targets; targets = 0; direct(2 * myTerm + 1) }
  :: skip
  fi;
  /* The reply waits for a write that shows that this controller still leads. */
  atomic {
    if
#if defined(DRAIN_IGNORES_FILES)
    :: drained && term == myTerm -> drainConfirmed = true
#elif defined(DRAIN_UNFENCED)
    :: !(myHolders & 1) -> drainConfirmed = true
#else
    :: drained && !(myHolders & 1) && term == myTerm -> drainConfirmed = true
#endif
    :: else
    fi
  }
done:
}

proctype worker(byte w) {
  byte n;
end:
  do
  :: atomic {
       select (n : 1 .. NAMES - 1);
       if
       :: told[n] & BIT(w) -> told[n] = told[n] & ~BIT(w); unsynced[n] = unsynced[n] | BIT(w)
       :: unsynced[n] & BIT(w) -> unsynced[n] = unsynced[n] & ~BIT(w); durable[n] = durable[n] | BIT(w)
       :: unsynced[n] & BIT(w) -> unsynced[n] = unsynced[n] & ~BIT(w) /* Power fails. */
       :: else
       fi;
       n = 0
     }
  :: atomic {
       byte from;
       select (from : 0 .. 1);
       d_step {
         for (n : 1 .. NAMES - 1) {
           if
           :: n < directive[from * WORKERS + w].settled && !(directive[from * WORKERS + w].keep & BIT(n)) ->
             durable[n] = durable[n] & ~BIT(w)
           :: else
           fi
         }
         n = 0; from = 0
       }
     }
  od
}

proctype promises() {
end:
  if
  :: atomic { (durable[name] & holders) != holders -> assert(false) } /* Every recorded copy exists. */
  :: atomic { drainConfirmed && (holders & 1) -> assert(false) }      /* A drained worker has none. */
#ifdef GOAL_MOVED_TWICE_AND_DRAINED
  :: atomic { drainConfirmed && name == 4 && durable[2] -> assert(false) }
#endif
  fi
}

init {
  atomic {
    durable[1] = 3;
    run controller(0); run controller(1); run worker(0); run worker(1); run worker(2); run promises()
  }
}
