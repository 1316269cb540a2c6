/*
 * The recovery of one key of one shard, by owners that start with nothing but a checkpoint.
 * tools/check-recovery runs it with Spin, and section 8 of docs/proof.md explains the protocol.
 *
 * One event happens in each beat, at any site, and the key is a hit once there are EVENTS of them.
 * The model checks that every checkpoint is true, that no alert is false, and that a hit has an
 * alert whenever an owner hears all sites and has nothing left to do.
 *
 * The first owner may crash at any step, and starts again from the checkpoint in the log. A second
 * one is a deposed owner that goes on working. Each may lose reports, has its own idea of which
 * sites are cut off, and may write a checkpoint at any step, which replaces the one in the log.
 * One that arrives late is the same to its readers as if the later ones had not been written.
 * A scan's request and its answer are one step, since a lost one is only asked again. An alert is
 * in the log at once, since its key stays open until then. Windows, allowances and deadlines are
 * not modelled. Nor are the scan of the last few beats and a returned site's own replay, which
 * only do some of a replay's work sooner.
 */
#ifndef SITES
#define SITES 2
#endif
#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef OWNERS
#define OWNERS 1
#endif
/* FAULTS, if it is defined, bounds the crashes, cuts and lost reports together.
 * Each of these switches off one part of the protocol: NO_LOOKUPS, NO_OWED_REPLAY, NO_FORGETTING,
 * NO_LISTING, NO_REPLAY_IN_CHECKPOINT, NO_MISSED_SCAN, NO_PLACE_CHECK, NO_LOADING_FIRST,
 * NO_REWEIGHING, NO_DEFERRED_IN_CHECKPOINT, NO_DEFERRED_OWED.
 * ONLY_OUTCOME leaves the checkpoints unchecked, so that an error is a missed hit or a false alert. */

#define NONE 7 /* Later than every beat. */
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define EACH(s) for (s : 0 .. SITES - 1)
#define ALL ((1 << SITES) - 1)
#define HAS(set, s) (((set) >> (s)) & 1)

/* `listed` is the beat since which the key is open, or NONE if the checkpoint does not list it. */
typedef Checkpoint { byte beat; byte listed = NONE; byte laggard[SITES] = NONE }

/* Before the first event there is nothing to load, so owners begin as if they had recovered. */
typedef Owner {
  /* SiteStream. A set of sites has one bit for each. */
  byte heard = ALL;
  byte snapshot;              /* The sites whose snapshots are unfinished. */
  byte next[SITES];           /* The beat of the next report. */
  byte missed[SITES] = NONE;  /* The beats that unfinished scans go back to. */
  byte replay[SITES] = NONE;
  /* LookupQueue */
  bit round;
  byte unanswered;
  /* KeyCoverage */
  bit loading;
  bit lookedUp;
  /* DeferredClaims: the beat of a claim that was dismissed before the key was complete. */
  byte deferred = NONE;
  /* ShardProgress */
  byte absent;
  byte owed[SITES] = NONE;
  byte causes;                /* The sites for whose return all replay. */
  byte bystanders;
  /* LaneState */
  byte known[SITES];          /* How many events it knows of at each site. */
  byte open = NONE            /* The beat since which the key is open. */
}

byte now;
byte beats[SITES];            /* For each site, one bit for each beat in which it had an event. */
byte said[SITES];
bit alerted;
Checkpoint logged;
Owner owners[OWNERS];
byte faults;
hidden byte i, sum, since, returned, busy;

#define me owners[_pid]
#define HIT (now == EVENTS)
#define MENTIONED(s, beat) (beats[s] >> (beat) != 0)
#ifdef NO_LOOKUPS
#define COMPLETE true
#else
#define COMPLETE (!me.loading || me.lookedUp)
#endif
/* A page counts only if it comes just after the last report that the owner has. */
#ifdef NO_PLACE_CHECK
#define IN_PLACE(s) true
#else
#define IN_PLACE(s) (me.next[s] == now)
#endif
#define ANSWERS(s) (HAS(me.heard, s) && IN_PLACE(s))
#define CAUGHT_UP(s) (me.next[s] == now && me.missed[s] == NONE)
#define ROUND_ENDS (me.round && (me.unanswered & me.snapshot & me.heard) == 0)
#ifdef FAULTS
#define MAY_FAIL (faults < FAULTS)
#define FAIL faults++
#else
#define MAY_FAIL true
#define FAIL skip
#endif

inline countKnown(sites) { sum = 0; EACH(i) { sum = sum + HAS(sites, i) * me.known[i] } }

/* ShardProgress.onOpened */
inline owe(beat) {
#ifndef NO_OWED_REPLAY
  EACH(i) { me.owed[i] = (HAS(me.absent, i) -> MIN(me.owed[i], beat) : me.owed[i]) }
#endif
  skip
}

inline forgetIfReturned() {
#ifndef NO_FORGETTING
  me.lookedUp = me.lookedUp && !returned;
#endif
  skip
}

/* ShardProcessor.apply, before the statements of a batch. */
inline beginBatch() {
  returned = (me.absent & me.heard) != 0;
  me.absent = me.snapshot & ~me.heard;
  owe(me.open);
#ifndef NO_DEFERRED_OWED
  owe(me.deferred);
#endif
  since = NONE;
  busy = me.snapshot & me.heard;
  EACH(i) { busy = busy || HAS(me.heard, i) && me.replay[i] != NONE }
  me.causes = (busy -> me.causes : 0);
  me.bystanders = (busy -> me.bystanders : 0);
  EACH(i) {
    if
    :: HAS(me.heard, i) && me.missed[i] == NONE && me.owed[i] != NONE && !busy ->
       since = MIN(since, me.owed[i]); me.owed[i] = NONE;
       me.causes = me.causes | 1 << i; me.bystanders = me.heard
    :: else
    fi
  }
  EACH(i) { me.replay[i] = MIN(me.replay[i], since) }
  forgetIfReturned();
#ifndef NO_LOADING_FIRST
  me.loading = me.loading || (me.snapshot & me.heard) != 0
#endif
}

/* ShardProcessor.apply, after them. */
inline endBatch(roundEnded) {
  me.lookedUp = me.lookedUp || roundEnded;
  forgetIfReturned();
  me.loading = (me.snapshot & me.heard) != 0;
  me.lookedUp = me.lookedUp && me.loading;
  me.deferred = (me.loading -> me.deferred : NONE)
}

/* LaneState.apply. A claim that leaves a key plainly clear does not open it. */
inline mention(beat, isClaim) {
  owe(beat);
  countKnown(ALL);
  if
  :: isClaim && me.open == NONE && sum < EVENTS ->
     me.deferred = (COMPLETE -> me.deferred : MIN(me.deferred, beat))
  :: else -> me.open = MIN(me.open, beat)
  fi
}

inline takeReport(s, isClaim) {
  if
  :: HAS(beats[s], me.next[s]) -> me.known[s]++; mention(me.next[s], isClaim)
  :: else
  fi;
  me.next[s]++
}

/* LaneState.load */
inline load(s) {
  me.known[s] = (me.lookedUp -> me.known[s] : said[s]);
#ifndef NO_REWEIGHING
  countKnown(ALL);
  me.open = (!me.lookedUp && sum >= EVENTS -> MIN(me.open, me.deferred) : me.open);
#endif
  skip
}

inline endRound() { me.round = 0; me.unanswered = 0 }

/* Checkpointer.received and ShardProgress.checkpoint. A key that is not listed holds the beat back. */
inline checkpoint(fits) {
  logged.beat = now;
#ifndef NO_DEFERRED_IN_CHECKPOINT
  logged.beat = MIN(now, me.deferred);
#endif
  EACH(i) {
    since = MIN(me.next[i], me.missed[i]);
#ifndef NO_REPLAY_IN_CHECKPOINT
    since = MIN(since, me.replay[i]);
#endif
    logged.beat = (HAS(me.heard, i) -> MIN(logged.beat, since) : logged.beat);
    logged.laggard[i] = (HAS(me.heard, i) -> me.owed[i] : MIN(me.owed[i], since))
  }
  logged.listed = NONE;
#ifndef NO_LISTING
  logged.listed = (fits && me.open < logged.beat -> me.open : NONE);
  logged.beat = (fits -> logged.beat : MIN(logged.beat, me.open));
#endif
  /* The invariant: a hit without an alert is listed, or its last mention will be replayed. */
  since = MIN(logged.beat, logged.listed);
  EACH(i) { since = MIN(since, logged.laggard[i]) }
#ifndef ONLY_OUTCOME
  assert(!HIT || since < EVENTS);
#endif
  /* Once no owner can crash any more, nobody reads it, and clearing it saves states. */
  if
  :: MAY_FAIL
  :: else -> logged.beat = 0; logged.listed = NONE; EACH(i) { logged.laggard[i] = NONE }
  fi;
  skip
}

/* RecoveryScheduler.assign. The sites that were cut off still are. */
inline restart() {
  EACH(i) {
    me.next[i] = now; me.missed[i] = NONE; me.replay[i] = logged.beat;
    me.owed[i] = logged.laggard[i]; me.known[i] = 0
  }
  me.snapshot = ALL; me.absent = 0; me.loading = 1; me.lookedUp = 0; me.open = logged.listed;
  me.deferred = NONE; me.causes = 0; me.bystanders = 0;
  endRound(); beginBatch(); endBatch(false)
}

/* LaneEvaluator. Without a watermark, or if a hit rests on an unheard site, the key stays open. */
inline evaluate() {
  since = NONE;
  EACH(i) { since = (HAS(me.heard, i) -> MIN(since, me.missed[i]) : since) }
  countKnown(me.heard);
  if
  :: since == NONE && sum >= EVENTS -> assert(HIT); alerted = 1; me.open = NONE
  :: else -> countKnown(ALL); me.open = (since == NONE && sum < EVENTS -> NONE : me.open)
  fi
}

/* An owner that hears all sites must have work left while a hit has no alert. */
inline checkIfIdle() {
  sum = 0;
  EACH(i) { sum = sum + (CAUGHT_UP(i) && me.replay[i] == NONE && me.owed[i] == NONE) }
  assert(sum < SITES)
}

inline loseReport(s) {
#ifndef NO_MISSED_SCAN
  me.missed[s] = MIN(me.missed[s], me.next[s]);
#endif
  me.next[s]++
}

inline takeMissed(s) {
  if
  :: MENTIONED(s, me.missed[s]) -> me.known[s] = said[s]; mention(me.missed[s], false)
  :: else
  fi;
  me.missed[s] = NONE
}

inline takeReplay(s, isClaim) {
  countKnown(me.causes);
  if
  :: MENTIONED(s, me.replay[s]) && (!HAS(me.bystanders & ~me.causes, s) || !COMPLETE || sum > 0) ->
     mention(me.replay[s], isClaim)
  :: else
  fi;
  me.replay[s] = NONE
}

inline hear(s) { me.heard = me.heard | 1 << s; beginBatch() }

/* A site's return may share its batch with a report of site t, or with the end of a lookup. */
#define MAY_RETURN(s) (!HAS(me.heard, s) && CAUGHT_UP(s))
#define RETURN_WITH_REPORT(s, t) \
  :: d_step { t < SITES && MAY_RETURN(s) && me.next[t % SITES] < now -> \
       hear(s); takeReport(t, true); endBatch(false) }

#define STEPS_OF_SITE(s) \
  :: d_step { now < EVENTS -> beats[s] = beats[s] | 1 << now; said[s]++; now++ } \
  :: d_step { me.next[s] < now -> beginBatch(); takeReport(s, true); endBatch(false) } \
  :: d_step { me.next[s] < now -> beginBatch(); takeReport(s, false); endBatch(false) } \
  :: d_step { me.next[s] < now && MAY_FAIL -> FAIL; loseReport(s) } \
  :: d_step { me.missed[s] != NONE && IN_PLACE(s) -> takeMissed(s); beginBatch(); endBatch(false) } \
  :: d_step { me.replay[s] != NONE && ANSWERS(s) -> takeReplay(s, true) } \
  :: d_step { me.replay[s] != NONE && ANSWERS(s) -> takeReplay(s, false) } \
  :: d_step { HAS(me.unanswered, s) && ANSWERS(s) -> \
       load(s); me.unanswered = me.unanswered & ~(1 << s) } \
  :: d_step { HAS(me.snapshot, s) && ANSWERS(s) -> \
       load(s); me.snapshot = me.snapshot & ~(1 << s); me.unanswered = me.unanswered & ~(1 << s); \
       beginBatch(); endBatch(false) } \
  :: d_step { HAS(me.heard, s) && MAY_FAIL -> \
       FAIL; me.heard = me.heard & ~(1 << s); beginBatch(); endBatch(false) } \
  :: d_step { MAY_RETURN(s) -> hear(s); endBatch(false) } \
  :: d_step { MAY_RETURN(s) && ROUND_ENDS -> endRound(); hear(s); endBatch(true) } \
  RETURN_WITH_REPORT(s, 0) RETURN_WITH_REPORT(s, 1) RETURN_WITH_REPORT(s, 2)

/* Nothing can go wrong after a true alert, so the search ends there. */
active [OWNERS] proctype owner() provided (!alerted) {
end:
  do
  STEPS_OF_SITE(0)
  STEPS_OF_SITE(1)
#if SITES > 2
  STEPS_OF_SITE(2)
#endif
  :: d_step { me.open != NONE && !COMPLETE && !me.round -> me.round = 1; me.unanswered = me.snapshot }
  :: d_step { ROUND_ENDS -> endRound(); beginBatch(); endBatch(true) }
  :: d_step { me.open != NONE && COMPLETE -> evaluate(); skip }
  :: d_step { checkpoint(true) }
  :: d_step { checkpoint(false) }
  :: d_step { _pid == 0 && MAY_FAIL -> FAIL; restart() }
  :: d_step { HIT && me.heard == ALL && me.snapshot == 0 && me.open == NONE -> checkIfIdle() }
  od
}
