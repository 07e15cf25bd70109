/*
 * Backup writes of one checkpoint file (core.checkpoint.CheckpointWriter and UploadChannel).
 *
 * The file has two slots, whose bytes differ, and there are three holders. A slot is sent as two
 * appends. The writer may at any time give an upload up, plan a hedged upload, or start again with another
 * layout under the same file name. A holder takes one writer's appends in order, and any may fail.
 */
#define HOLDERS 3
#define SLOTS 2
#define ATTEMPTS 2
#define NOBODY 9

/* Which bytes an upload carries. Another attempt may cut the file differently. */
#define CONTENT(attempt, slot) (1 + (attempt) * SLOTS + (slot))

/* To each holder: the content, and whether this is the last append. */
chan appends[HOLDERS] = [4] of { byte, bool };

/* Each holder's file, and the content whose last append it has answered without a problem. */
byte file[HOLDERS], answered[HOLDERS];
bool durable[HOLDERS];

/* The writer's report. */
byte winner[SLOTS], reportedAttempt;
bool reported;

inline upload(slot) {
  select (h : 0 .. HOLDERS - 1);
  if
#ifndef REUSE_HOLDER
  :: carries[h] != NOBODY
  :: else ->
#else
  :: true ->
#endif
     carries[h] = slot;
     latest[slot] = h;
     uploads++;
     appends[h] ! CONTENT(attempt, slot), false;
     if
     :: appends[h] ! CONTENT(attempt, slot), true
     :: skip /* It is given up in the middle of a pass. */
     fi
  fi;
  h = 0
}

#ifdef TRUST_EARLIER_ATTEMPT
#define WON(holder, slot) (carries[holder] == (slot) && answered[holder])
#else
#define WON(holder, slot) (answered[holder] == CONTENT(attempt, slot))
#endif

proctype writer() {
  byte attempt, uploads, h, s, carries[HOLDERS] = NOBODY, latest[SLOTS];
  winner[0] = NOBODY; winner[1] = NOBODY;
end:
  do
  :: atomic { uploads < HOLDERS && len(appends[0]) < 3 && len(appends[1]) < 3 && len(appends[2]) < 3 ->
       select (s : 0 .. SLOTS - 1); upload(s); s = 0 }
  :: atomic {
       select (s : 0 .. SLOTS - 1);
       select (h : 0 .. HOLDERS - 1);
       if
#ifdef REPORT_LATEST_UPLOAD
       :: WON(h, s) -> winner[s] = latest[s]
#else
       :: WON(h, s) -> winner[s] = h
#endif
       :: else
       fi;
       s = 0; h = 0
     }
  :: d_step {
       attempt < ATTEMPTS - 1 ->
       attempt++; uploads = 0; winner[0] = NOBODY; winner[1] = NOBODY;
       carries[0] = NOBODY; carries[1] = NOBODY; carries[2] = NOBODY
     }
  :: atomic {
       winner[0] != NOBODY && winner[1] != NOBODY -> reportedAttempt = attempt; reported = true; break
     }
  od
}

proctype holder(byte me) {
  byte content;
  bool last, failed;
end:
  do
  :: atomic {
       appends[me] ? content, last;
       if
       :: !last -> file[me] = content; durable[me] = false; failed = false
       :: last && !failed ->
#ifndef ANSWER_BEFORE_SYNC
          durable[me] = true;
#endif
          answered[me] = content
       :: file[me] = 0; durable[me] = false; failed = true /* The disk is full. */
       fi;
       content = 0; last = false
     }
  od
}

#define HOLDS(slot) (durable[winner[slot]] && file[winner[slot]] == CONTENT(reportedAttempt, slot))

proctype promises() {
end:
  if
  :: atomic { reported && !(HOLDS(0) && HOLDS(1)) -> assert(false) } /* Then, and ever after. */
#ifdef GOAL_SAVED_AFTER_A_RESTART
  :: atomic { reported && reportedAttempt == 1 && nempty(appends[0]) -> assert(false) }
#endif
  fi
}

init {
  atomic { run writer(); run holder(0); run holder(1); run holder(2); run promises() }
}
