/*
 * What two teams know of one key, through feeding, copying, promotions and demotions.
 * tools/check-recovery runs it with Spin. tools/promotion.pml models who is promoted. Here either
 * team may be promoted at any step, and both may be active at once.
 *
 * The site makes numbered reports on the key, which count only in order. Each opens a window whose
 * verdict needs the answer to a pull, and must reach the alert log. The feed and the copies may be
 * lost or late.
 *
 * Each of these switches off one part: NO_HOLE_CHECK, NO_PLACE_IN_COPY, NO_BUFFER_CHECK,
 * NO_WHOLE_SOURCE, NO_OPEN_IN_COPY, NO_KEEPING_OPEN, NO_WAKING, NO_LOAD_IF_UNCOPIED.
 */
#define REPORTS 3
#ifndef FAULTS
#define FAULTS 3
#endif
#define BELOW(n) ((1 << (n)) - 1)
#define NOTHING 255

typedef Owner {
  bit isActive;
  bit holds;      /* What it tells the others. */
  bit loads;      /* It is loading the key from the site. */
  bit asked;      /* It believes that its pull is on the way. */
  byte next;      /* The report that it reads next. */
  byte applied;   /* Its key has the reports below this one. */
  byte buffered;  /* While it has no key, it keeps the reports from this one on. */
  byte open;      /* One bit for each undecided window. */
  byte fed = NOTHING;     /* A report on its way to it. */
  byte copied = NOTHING;  /* The place of a copy on its way to it. */
  byte copiedApplied;
  byte copiedOpen
}

Owner owners[2];
byte said, logged, checkpoint, faults;
bit pulled, answered;

#define me owners[_pid]
#define other owners[1 - _pid]

inline forget() { me.holds = 0; me.loads = 0; me.asked = 0; me.applied = 0; me.open = 0; me.buffered = me.next }

inline read() {
  if
  :: me.holds && me.next >= me.applied ->
     assert(me.applied == me.next);
     me.applied++; me.open = me.open | 1 << me.next
#ifdef NO_PLACE_IN_COPY
  :: me.holds && me.next < me.applied -> assert(false)  /* An old claim replaces a newer one. */
#endif
  :: else
  fi;
  me.next++
}

inline takeFeed() {
  if
  :: me.isActive || me.fed < me.next
  :: !me.isActive && me.fed == me.next -> read()
  :: else ->
     me.next = me.fed;
#ifndef NO_HOLE_CHECK
     forget();
#endif
     read()
  fi;
  me.fed = NOTHING
}

inline takeCopy() {
  if
  :: (me.isActive || me.holds
#ifndef NO_BUFFER_CHECK
     || me.copied < me.buffered
#endif
     )
  :: else ->
     assert(me.copiedApplied == me.copied && me.copied >= me.buffered);
     me.holds = 1;
     me.applied = (me.copied > me.next -> me.copied : me.next);
     me.open = BELOW(me.applied) & ~BELOW(me.copied);
#ifndef NO_OPEN_IN_COPY
     me.open = me.open | me.copiedOpen
#endif
  fi;
  me.copied = NOTHING; me.copiedApplied = 0; me.copiedOpen = 0
}

inline promote() {
  me.isActive = 1;
#ifndef NO_WAKING
  me.asked = 0;
#endif
#ifdef NO_LOAD_IF_UNCOPIED
  me.holds = 1
#else
  me.loads = !me.holds
#endif
}

active [2] proctype owner() {
  d_step { me.isActive = _pid == 0; me.holds = _pid == 0 };
  do
  :: d_step { _pid == 0 && said < REPORTS -> said++ }
  /* An active owner subscribes from its own place, and relays what it reads. */
  :: d_step { me.isActive && me.next < said && other.fed == NOTHING -> other.fed = me.next; read() }
  :: d_step { me.fed != NOTHING -> takeFeed() }
  :: d_step { me.fed != NOTHING && faults < FAULTS -> faults++; me.fed = NOTHING }
  :: d_step {
       me.loads && me.next == said -> me.loads = 0; me.holds = 1; me.applied = said;
       me.open = BELOW(said) & ~BELOW(checkpoint)
     }
  :: d_step {
       (me.isActive && !other.isActive && !other.holds && other.copied == NOTHING
       && me.next >= other.buffered
#ifndef NO_WHOLE_SOURCE
       && me.holds
#endif
       ) -> other.copied = (me.applied > me.next -> me.applied : me.next);
       other.copiedApplied = me.applied; other.copiedOpen = me.open
     }
  :: d_step { me.copied != NOTHING -> takeCopy() }
  /* Both ask, and both get the answer. Only an active owner's pull and proposal get out. */
  :: d_step { me.open && !answered && !me.asked -> me.asked = 1; pulled = pulled || me.isActive }
  :: d_step { _pid == 0 && pulled && !answered -> answered = 1 }
  :: d_step { me.open && answered && me.isActive -> logged = logged | me.open; me.open = 0 }
#ifdef NO_KEEPING_OPEN
  :: d_step { me.open && answered && !me.isActive -> me.open = 0 }
#endif
  :: d_step { me.open & BELOW(checkpoint) && !me.isActive -> me.open = me.open & ~BELOW(checkpoint) }
  :: d_step {
       me.isActive && me.holds && !me.open && me.applied > checkpoint -> checkpoint = me.applied;
       assert((logged & BELOW(checkpoint)) == BELOW(checkpoint))
     }
  :: d_step { !me.isActive && faults < FAULTS -> faults++; promote() }
  :: d_step { me.isActive && other.isActive -> me.isActive = 0; me.loads = 0 }
  /* A restarted member reads from the present on. */
  :: d_step { faults < FAULTS -> faults++; me.next = said; forget(); me.loads = me.isActive }
  :: timeout -> assert(logged == BELOW(REPORTS) && me.holds); break
  od
}
