/*
 * How one pushed event gets into the alert log, through any takeovers, and then holds its window.
 * tools/check-recovery runs it with Spin. "Windows that must wait" in docs/proof.md explains it.
 *
 * The site pushes the event in beat 0, and owners that run then may receive it. Each owner may crash
 * at any step, and starts again from the checkpoint. The site restates the event by a snapshot, which
 * does not say that it is recent, and mentions its key in a replay, in either order. It can be asked
 * only while it is heard. An owner that does not hear it may propose an alert on the event's window.
 *
 * Each of these switches off one part: NO_HOLDING_BACK, NO_LOGGING_AT_MENTION, NO_LOGGING_WHILE_OPEN,
 * NO_LOGGING_BEFORE_SHOWING, NO_FENCE, NO_RIDING_ALONG.
 */
#define OWNERS 2

typedef Owner {
  bit hears = 1;
  bit inTransit;  /* The report with the event is on its way to it. */
  bit known;      /* Its key's state has the event. */
  bit unlogged;   /* Outbox */
  bit open;       /* The window that the event ends is undecided. */
  bit replaying;  /* The site has yet to name the keys that it mentioned since the checkpoint. */
  bit mention;    /* That replay will name this key. */
  bit proposed;   /* An alert that leaves the site out is waiting for the proposer. */
  bit appended;   /* It is on its way to the log, which outlives a crash. */
  bit rides       /* The event is in the same entry. */
}

bit pushed, logged;
bit passed;       /* The checkpoint's beat is after the push. */
bit listed;       /* The checkpoint lists the key as open. */
Owner owners[OWNERS];

#define me owners[_pid]

inline record() { me.unlogged = 1 }

inline restart() {
  me.inTransit = 0; me.known = 0; me.unlogged = 0; me.proposed = 0;
  me.open = listed; me.replaying = 1; me.mention = pushed && !passed
}

/* SentRecorder.take, for a lookup, a fetch or a snapshot. */
inline restate() {
  me.known = 1;
#ifndef NO_LOGGING_WHILE_OPEN
  me.unlogged = me.unlogged || me.open
#endif
}

/* The same for a replay. A key is opened by it, unless its state is whole and plainly clear. */
inline replay(opens) {
#ifndef NO_LOGGING_AT_MENTION
  me.unlogged = me.unlogged || me.mention && me.known;
#endif
  me.open = me.open || me.mention && (opens || !me.known);
  me.mention = 0; me.replaying = 0
}

inline checkpoint() {
  passed = pushed && !me.inTransit && !me.replaying;
#ifndef NO_HOLDING_BACK
  passed = passed && !me.unlogged;
#endif
  listed = me.open
}

/* SentLog.refuses. The owner had read a log without the event, so any block with it is later. */
inline commitAlert() {
  logged = logged || me.rides;
#ifdef NO_FENCE
  assert(!logged);
#endif
  me.appended = 0; me.rides = 0
}

/* AlertProposer.flush */
inline append() {
#ifndef NO_RIDING_ALONG
  me.rides = me.unlogged;
#endif
  /* If the owner has received the event, its alert can't reach the log before that. */
  assert(!me.unlogged || me.rides || logged);
  me.proposed = 0; me.appended = 1
}

/* An alert or an answer shows the event. It waits for what the outbox has of the key. */
inline reveal() {
#ifndef NO_LOGGING_BEFORE_SHOWING
  me.unlogged = me.unlogged || me.replaying;
#endif
  logged = logged || me.unlogged; me.unlogged = 0;
  assert(logged)
}

active [OWNERS] proctype owner() {
end:
  do
  :: d_step { !pushed -> pushed = 1; owners[0].inTransit = 1; owners[1].inTransit = 1 }
  :: d_step { me.inTransit -> me.inTransit = 0; me.known = 1; me.open = 1; record() }
  /* It comes behind a lost report, and so enters no state. The key will be mentioned again. */
  :: d_step { me.inTransit -> me.inTransit = 0; me.replaying = 1; me.mention = 1; record() }
  :: d_step { me.unlogged -> logged = 1; me.unlogged = 0 }
  :: d_step { me.hears && pushed && !me.inTransit && !me.known -> restate() }
  :: d_step { me.hears && me.replaying -> replay(true) }
  :: d_step { me.hears && me.replaying -> replay(false) }
  :: d_step { me.open && me.known -> me.open = 0 }
  :: d_step { me.known -> reveal() }
  :: d_step { checkpoint() }
  :: d_step { restart() }
  :: d_step { me.hears = !me.hears }
  :: d_step { !me.hears && !me.known && !logged -> me.proposed = 1 }
  :: d_step { me.proposed && !me.appended -> append() }
  :: d_step { me.appended -> commitAlert() }
  /* An owner that has nothing left to do has logged all that it knows. */
  :: d_step { me.known && !me.replaying && !me.unlogged -> assert(logged) }
  od
}
