/*
 * Raft for three members whose disks may forget, behind the vote gate (VoteGate.java).
 * tools/check-vote-gate runs it with Spin, and journal/vote-gate.md explains the rule.
 *
 * It checks that no leader is elected without an entry that was committed in an earlier term, and
 * that no two different entries are committed at one index. Disks may be emptied or replaced by
 * copies even if they hold the last copies of an entry, and the group must then stop. The operator's
 * override is not modelled. Two losses that no member can see are left out: all three disks at once,
 * and the last copy of an entry after a disk that was once swapped out has come back.
 *
 * A request and the receiver's handling of it are one step. The answer is counted in that step but
 * acted on in a later one, so the sender may use it after the receiver has crashed and forgotten.
 * A leader sends entries before it has synced them, and commits them on any two disks.
 * A message that is never sent stands for loss, pauses and partitions. Any member may stand at any
 * time, which covers every election timer. Requests that arrive late are not modelled.
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
/* Each of these switches off one part of the gate: NO_FLOOR, NO_LOG_CHECK, NO_WITNESS,
 * NO_SENT_ENTRIES, NO_SECOND_ROUND, NO_INTACT_MARK. */

#define NOBODY 3
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* A log is a number with one digit for each entry, the last entry lowest. An entry's digit is its
 * term and its leader, so that two leaders of one term write different entries. */
#define BASE 16
#define LENGTH(l) ((l) == 0 -> 0 : ((l) < BASE -> 1 : ((l) < BASE * BASE -> 2 : 3)))
#define RANK(l) (((l) % BASE / 3) * 4 + LENGTH(l))
#define CUT(l, n) ((l) >> (4 * (LENGTH(l) - (n))))
#define EXTENDS(l, p) (LENGTH(l) >= LENGTH(p) && CUT(l, LENGTH(p)) == (p))

/* `mark` is the run that last wrote a disk which was known to be current, or 0. `intact` is the
 * mark that outlives a restart. `later` counts the runs on the disk since `mark`. */
typedef Disk { byte term; byte vote = NOBODY; short log; byte mark; byte later; bool intact }

Disk disk[3];
Disk aside[3];        /* an earlier copy, or the very disk that was once swapped out */
byte role[3];
byte votes[3];        /* a set of members */
byte unsynced[3];     /* how many entries at the end of a leader's log a crash would take */
byte confirmed[9];    /* confirmed[3 * m + o] is how much of its log leader m has had confirmed by o */

bool started[3] = true;
bool trusted[3] = true;
byte heard[3];        /* a set of members */
byte termFloor[3];
byte answered[9];     /* the rank of the log that each member last reported */
byte best[3];         /* one more than the rank of the best log, or 0 while that is unknown */
byte catchUpAt[3];    /* the index of the entry that a member had appended after its start */
byte catchUpTerm[3];
byte runOf[3] = 1;
byte previous[3];
byte laterRuns[3];
byte met[9] = 1;      /* met[3 * w + m] is the latest run of m that w has met */
bool vouches[9];
byte metPrevious[9];  /* `previous` and `laterRuns` of that run, if w has vouched for it */
byte metLater[9];
byte polled[9];       /* the run that last answered a member that is not yet trusted */

byte doubtful[3];     /* the set of members that last answered that their disks are not intact */

byte restarts;
bool swappedBack;
short committed;
byte committedIn;

#ifdef NO_LOG_CHECK
#define ADMITS(m, l) true
#else
#define ADMITS(m, l) (trusted[m] || (best[m] > 0 && RANK(l) + 1 >= best[m]))
#endif
/* The members are alike, so it is enough that they first restart in the order of their names. */
#define MAY_RESTART(m) (restarts < RESTARTS && (m == 0 || runOf[(m + 2) % 3] > 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define SYNCED(m) (LENGTH(disk[m].log) - unsynced[m])
#define ONE(m) confirmed[3 * (m) + ((m) + 1) % 3]
#define OTHER(m) confirmed[3 * (m) + ((m) + 2) % 3]
#define HOLDS(m) (SYNCED(m) >= LENGTH(committed) && EXTENDS(disk[m].log, committed))
#define OTHERS_HOLD(m) (HOLDS((m + 1) % 3) || HOLDS((m + 2) % 3))

inline copy(to, from) {
  to.term = from.term; to.vote = from.vote; to.log = from.log; to.mark = from.mark;
  to.later = from.later; to.intact = from.intact
}

inline discard(d) {
  d.term = 0; d.vote = NOBODY; d.log = 0; d.mark = 0; d.later = 0; d.intact = false
}

inline follow(one, newTerm) {
  if
  :: newTerm > disk[one].term -> disk[one].term = newTerm; disk[one].vote = NOBODY
  :: else
  fi;
  role[one] = FOLLOWER; votes[one] = 0; unsynced[one] = 0; ONE(one) = 0; OTHER(one) = 0
}

inline clearGate(g) {
  heard[g] = 0; doubtful[g] = 0; termFloor[g] = 0; best[g] = 0; catchUpAt[g] = 0; catchUpTerm[g] = 0;
  answered[3 * g] = 0; answered[3 * g + 1] = 0; answered[3 * g + 2] = 0;
  polled[3 * g] = 0; polled[3 * g + 1] = 0; polled[3 * g + 2] = 0
}

inline crash(c) {
  disk[c].log = disk[c].log >> 4 * unsynced[c]; unsynced[c] = 0
}

inline trust(who) {
  trusted[who] = true; disk[who].mark = runOf[who]; disk[who].later = 0; disk[who].intact = true;
  clearGate(who)
}

inline meet(w, who) {
  if
  :: met[3 * w + who] != runOf[who] ->
     vouches[3 * w + who] = (previous[who] != 0 && (previous[who] == met[3 * w + who] ||
       (previous[who] == metPrevious[3 * w + who] && laterRuns[who] > metLater[3 * w + who])));
     metPrevious[3 * w + who] = (vouches[3 * w + who] -> previous[who] : 0);
     metLater[3 * w + who] = (vouches[3 * w + who] -> laterRuns[who] : 0);
     met[3 * w + who] = runOf[who]
  :: else
  fi
}

inline restart(who) {
  restarts++; runOf[who]++; previous[who] = disk[who].mark;
  disk[who].later = (previous[who] == 0 -> 0 : disk[who].later + 1); laterRuns[who] = disk[who].later;
  follow(who, 0);
  started[who] = false; trusted[who] = false;
  clearGate(who);
  met[3 * who] = 0; met[3 * who + 1] = 0; met[3 * who + 2] = 0;
  vouches[3 * who] = false; vouches[3 * who + 1] = false; vouches[3 * who + 2] = false;
  metPrevious[3 * who] = 0; metPrevious[3 * who + 1] = 0; metPrevious[3 * who + 2] = 0;
  metLater[3 * who] = 0; metLater[3 * who + 1] = 0; metLater[3 * who + 2] = 0;
  if /* Disks that can never be used again only multiply the states. */
  :: restarts == RESTARTS -> discard(aside[0]); discard(aside[1]); discard(aside[2])
  :: else
  fi
}

#ifdef NO_INTACT_MARK
#define ENOUGH_DISKS(m) true
#else
#define ENOUGH_DISKS(m) (disk[m].intact || doubtful[m] == 0)
#endif

#ifdef NO_WITNESS
#define PROVEN(m, o) (previous[m] != 0)
#else
#define PROVEN(m, o) vouches[3 * o + m]
#endif

hidden Disk spare;
hidden byte length;

/* What member m can do by itself. */
proctype member(byte m) {
end:
  do
  :: d_step { /* It calls an election. */
       started[m] && disk[m].term < TERMS && role[m] != LEADER && ADMITS(m, disk[m].log) ->
       disk[m].term++; disk[m].vote = m; role[m] = CANDIDATE; votes[m] = 1 << m }
  :: d_step { /* It wins. */
       role[m] == CANDIDATE && votes[m] != 1 << m ->
       assert(disk[m].term <= committedIn || EXTENDS(disk[m].log, committed));
       role[m] = LEADER; votes[m] = 0 }
  :: d_step { /* It appends a client's entry. */
       role[m] == LEADER && LENGTH(disk[m].log) < ENTRIES ->
       disk[m].log = disk[m].log * BASE + disk[m].term * 3 + m; unsynced[m]++ }
  :: d_step { /* It syncs its log. */
       unsynced[m] > 0 -> unsynced[m] = 0 }
  :: d_step { /* It commits an entry of its own term, and acknowledges it. */
       role[m] == LEADER ->
       length = MAX(MIN(ONE(m), OTHER(m)), MIN(SYNCED(m), MAX(ONE(m), OTHER(m))));
       spare.log = CUT(disk[m].log, length);
       if
       :: length == 0 || spare.log % BASE / 3 != disk[m].term
       :: else ->
          assert(EXTENDS(spare.log, committed) || EXTENDS(committed, spare.log));
          if
          :: length > LENGTH(committed) -> committed = spare.log; committedIn = disk[m].term
          :: else
          fi
       fi }
  :: d_step { /* It has heard from everyone, and starts Raft at their highest term. */
       !trusted[m] && (heard[m] | 1 << m) == 7 && ENOUGH_DISKS(m) ->
       best[m] = 1 + MAX(answered[3 * m + (m + 1) % 3], answered[3 * m + (m + 2) % 3]);
#ifndef NO_FLOOR
       if
       :: termFloor[m] > 0 && termFloor[m] >= disk[m].term ->
          disk[m].term = termFloor[m]; disk[m].vote = m
       :: else
       fi;
#endif
       started[m] = true; termFloor[m] = 0 }
  :: d_step { /* It leads, and so has caught up once it has committed an entry. */
       !trusted[m] && role[m] == LEADER && committedIn == disk[m].term -> trust(m) }
  :: d_step { /* Somebody copies its disk. A copy has no valid mark. */
       restarts < RESTARTS && m < RESTARTS && aside[m].term == 0 && aside[m].mark == 0 &&
       unsynced[m] == 0 ->
       copy(aside[m], disk[m]); aside[m].mark = 0; aside[m].later = 0; aside[m].intact = false }
  :: d_step { /* It restarts on its own disk. */
       MAY_RESTART(m) -> crash(m); restart(m) }
  :: d_step { /* It restarts on the other disk, which is empty at first. */
       MAY_RESTART(m) && (OTHERS_HOLD(m) || (!aside[m].intact && !swappedBack)) ->
       swappedBack = swappedBack || aside[m].intact;
       crash(m); copy(spare, aside[m]); copy(aside[m], disk[m]); copy(disk[m], spare); restart(m) }
  od
}

/* What member m can ask of the other member o. */
proctype link(byte m; byte o) {
end:
  do
  :: d_step { /* They exchange statuses. */
       !trusted[m] ->
       heard[m] = heard[m] | 1 << o;
#ifndef NO_SECOND_ROUND
       if
       :: polled[3 * m + o] != runOf[o] -> polled[3 * m + o] = runOf[o]; heard[m] = 0
       :: else
       fi;
#endif
       doubtful[m] = (disk[o].intact -> doubtful[m] & ~(1 << o) : doubtful[m] | 1 << o);
       meet(o, m); meet(m, o);
       if
       :: !started[m] && disk[o].term > termFloor[m] -> termFloor[m] = disk[o].term
       :: else
       fi;
       length = SYNCED(o);
#ifndef NO_SENT_ENTRIES
       length = MAX(length, MAX(ONE(o), OTHER(o)));
#endif
       spare.log = CUT(disk[o].log, length);
       answered[3 * m + o] = RANK(spare.log);
       if
       :: PROVEN(m, o) -> started[m] = true; trust(m)
       :: else
       fi }
  :: d_step { /* It asks for a vote. */
       role[m] == CANDIDATE && started[o] && disk[m].term >= disk[o].term &&
       ADMITS(o, disk[m].log) ->
       if
       :: disk[m].term > disk[o].term -> follow(o, disk[m].term)
       :: else
       fi;
       if
       :: disk[o].vote == m || (disk[o].vote == NOBODY && RANK(disk[m].log) >= RANK(disk[o].log)) ->
          disk[o].vote = m; votes[m] = votes[m] | 1 << o
       :: else
       fi }
  :: d_step { /* It sends the next entry that o lacks. */
       role[m] == LEADER && started[o] && disk[m].term >= disk[o].term && disk[m].log != 0 ->
       follow(o, disk[m].term);
       length = 1;
       do
       :: length < LENGTH(disk[m].log) && EXTENDS(disk[o].log, CUT(disk[m].log, length)) ->
          length++
       :: else -> break
       od;
       if
       :: !EXTENDS(disk[o].log, CUT(disk[m].log, length)) ->
          disk[o].log = CUT(disk[m].log, length)
       :: else
       fi;
       if
       :: length > confirmed[3 * m + o] -> confirmed[3 * m + o] = length
       :: else
       fi }
  :: d_step { /* It has the leader append an entry, by which it will know that it has caught up. */
       started[m] && !trusted[m] && role[o] == LEADER && LENGTH(disk[o].log) < ENTRIES ->
       disk[o].log = disk[o].log * BASE + disk[o].term * 3 + o; unsynced[o]++;
       catchUpAt[m] = LENGTH(disk[o].log); catchUpTerm[m] = disk[o].term }
  :: d_step { /* That entry is committed, and it has applied it. */
       catchUpAt[m] > 0 && LENGTH(committed) >= catchUpAt[m] &&
       CUT(committed, catchUpAt[m]) % BASE / 3 == catchUpTerm[m] &&
       EXTENDS(disk[m].log, CUT(committed, catchUpAt[m])) -> trust(m) }
  od
}

init {
  atomic {
    disk[0].mark = 1; disk[1].mark = 1; disk[2].mark = 1;
    disk[0].intact = true; disk[1].intact = true; disk[2].intact = true;
    run member(0); run member(1); run member(2);
    run link(0, 1); run link(0, 2); run link(1, 0); run link(1, 2); run link(2, 0); run link(2, 1)
  }
}
