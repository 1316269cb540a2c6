/*
 * How one abridgeable block reaches three replicas, and holds its window at whichever of them
 * evaluates. tools/check-recovery runs it with Spin. Raft is taken as given: an entry that is
 * committed is in each later leader's log, in the form in which that leader got it.
 *
 * The leader may spare either follower, and change its mind. Any voter may be elected, lose its disk,
 * be rebuilt from the leader's log or snapshot, and fetch the block's events from another. An owner
 * proposes an alert that leaves the block's site out, and each replica decides on it by itself.
 *
 * Each of these switches off one part: NO_WAIT_FOR_COMMIT, NO_OWN_WORD, NO_HANDING_ON, NO_HOLDING,
 * NO_COARSE_FENCE.
 */
#define VOTERS 3
mtype = { none, outline, whole }

mtype entry[VOTERS] = none;  /* On its disk. */
bit applied[VOTERS];
bit rows[VOTERS];            /* Its store has the events. */
bit unfetched[VOTERS];       /* It knows that it lacks them. */
byte leader;
bit committed, diskLost;
bit isOfKey;                 /* The block has an event of the alert's window. */
bit proposed, hadRead;       /* The alert, and whether its fence is past the block. */

#define other (VOTERS - leader - _pid)
#define copies ((entry[0] == whole) + (entry[1] == whole) + (entry[2] == whole))
#define holders ((entry[0] != none) + (entry[1] != none) + (entry[2] != none))

/* SentLog.contradicts, for an alert that follows the block in the log. */
#ifdef NO_COARSE_FENCE
#define refuses(voter) (!hadRead && rows[voter] && isOfKey)
#else
#define refuses(voter) (!hadRead)
#endif

/* SparedVoter.isSafe */
#ifdef NO_WAIT_FOR_COMMIT
#define mayAbridge true
#else
#define mayAbridge (committed && entry[other] != none)
#endif

/* UnheardEvents.snapshot */
#ifdef NO_HOLDING
#define holds (rows[_pid] && isOfKey)
#else
#define holds (rows[_pid] && isOfKey || unfetched[_pid])
#endif

inline fetch(source) {
#ifdef NO_OWN_WORD
  rows[_pid] = rows[source]; unfetched[_pid] = 0
#else
  rows[_pid] = !unfetched[source] && rows[source]; unfetched[_pid] = unfetched[source]
#endif
}

active [VOTERS] proctype voter() {
  byte peer = (_pid + 1) % VOTERS;
end:
  do
  :: d_step { peer = VOTERS - _pid - peer }
  :: d_step { _pid == leader && !holders -> entry[_pid] = whole; isOfKey = peer % 2 }
  :: d_step { _pid != leader && entry[_pid] == none -> entry[_pid] = entry[leader] }
  :: d_step { _pid != leader && entry[_pid] == none && entry[leader] != none && mayAbridge ->
       entry[_pid] = outline }
  /* The loss of any one location leaves a copy of what was committed. */
  :: d_step { holders >= 2 && entry[leader] != none && !committed ->
       committed = 1; assert(copies >= 2 || diskLost) }
  :: d_step { entry[_pid] != none || (!committed && entry[peer] == none) -> leader = _pid }
  :: d_step { committed && entry[_pid] != none && !applied[_pid] ->
       applied[_pid] = 1; rows[_pid] = entry[_pid] == whole; unfetched[_pid] = !rows[_pid] }
  :: d_step { _pid != leader && !diskLost -> diskLost = 1;
       entry[_pid] = none; applied[_pid] = 0; rows[_pid] = 0; unfetched[_pid] = 0 }
  /* A snapshot replaces the store, also one that had the events. */
  :: d_step { _pid != leader && applied[leader] && entry[_pid] == none ->
       entry[_pid] = entry[leader]; applied[_pid] = 1; rows[_pid] = rows[leader];
#ifndef NO_HANDING_ON
       unfetched[_pid] = unfetched[leader]
#endif
     }
  :: d_step { unfetched[_pid] && applied[peer] -> fetch(peer) }
  :: d_step { !proposed && !holds -> proposed = 1; hadRead = applied[_pid] }
  :: d_step { proposed && applied[_pid] && applied[peer] ->
       assert(refuses(_pid) == refuses(peer));
       assert(refuses(_pid) || !isOfKey) }
  od
}
