/*
 * Who is active and who is the standby, among three teams that read each other's heartbeats late.
 * tools/check-recovery runs it with Spin. ActiveLocationElector is the code.
 *
 * A team is whole if each shard's owner holds it. A member's loss ends that, until an active team
 * has loaded or a standby has copied. A member that comes leaves its team whole but unbalanced,
 * which only a standby can mend. One location may be lost. The model asserts that each such change
 * moves the work at most once, that no cold team replaces a live one, and that in the end one
 * balanced team is active and another is its warm standby.
 *
 * Each of these switches off one part: NO_WARMTH_CHECK, NO_FAILURE_CHECK, NO_PROMOTION,
 * NO_NEW_STANDBY, NO_TURNS, NO_VOUCHING. Members come only with JOINS, and then there are
 * NO_BALANCE_CHECK, NO_REBALANCING and NO_FRESH_VOTES too. With NO_ORDER, a team may take an old
 * heartbeat of the active one for news, as when a member that was paused passes it on.
 */
#ifndef FAULTS
#define FAULTS 3
#endif
#define NONE 3

typedef Status {
  byte epoch;
  byte activeTeam;
  byte standby = 1;
  byte turn;
  bit whole = 1;
  bit unbalanced;
  bit dead;
  bit missesActive
}
typedef Team { Status knows[3] }  /* Its own status, and what it has last heard of the others. */

Team teams[3];
byte faults, moves, putOff, clock;
bit lostOne;

#define seen(i) teams[_pid].knows[i]
#define own(i) teams[i].knows[i]
#define me own(_pid)
#define NEXT ((_pid + 1) % 3)
#define LAST ((_pid + 2) % 3)
#define THIRD (3 - _pid - me.activeTeam)
#define ISNEWS(i) (seen(i).dead != own(i).dead || !own(i).dead && (seen(i).epoch != own(i).epoch \
  || seen(i).standby != own(i).standby || seen(i).turn != own(i).turn \
  || seen(i).unbalanced != own(i).unbalanced \
  || seen(i).whole != own(i).whole || seen(i).missesActive != own(i).missesActive))
#define MERIT(i) (seen(i).dead -> 0 : 1 + seen(i).whole)
#define BEST (MERIT(LAST) > MERIT(NEXT) -> LAST : NEXT)
/* By what each says of itself, and then in turn. */
#define FIRST_IN_LINE ((me.standby == _pid) != (seen(THIRD).standby == THIRD) -> me.standby == _pid \
  : me.activeTeam == LAST)

inline settle() {
  me.missesActive = seen(me.activeTeam).dead;
  me.whole = me.whole && (me.activeTeam == _pid || me.standby == _pid);
  me.unbalanced = me.unbalanced && me.whole
}

inline hear(i) {
  seen(i).dead = own(i).dead;
  if
  :: own(i).dead
  :: else ->
     seen(i).epoch = own(i).epoch; seen(i).activeTeam = own(i).activeTeam;
     seen(i).standby = own(i).standby; seen(i).turn = own(i).turn;
     seen(i).unbalanced = own(i).unbalanced;
     seen(i).whole = own(i).whole; seen(i).missesActive = own(i).missesActive;
     if
     :: own(i).epoch > me.epoch || own(i).epoch == me.epoch && own(i).turn > me.turn ->
        me.epoch = own(i).epoch; me.activeTeam = own(i).activeTeam;
        me.standby = own(i).standby; me.turn = own(i).turn
     :: else
     fi
  fi;
  settle()
}

inline takeOver() {
  /* A failure that promotes an unbalanced team puts off the move that was to mend that. */
  putOff = putOff + (me.unbalanced && !seen(me.activeTeam).whole || me.unbalanced && me.missesActive);
  moves++; assert(moves <= faults + putOff);
  clock++; me.epoch = clock; me.activeTeam = _pid; me.standby = BEST; me.turn = 0;
  settle()
}

active [3] proctype team() {
  d_step { teams[0].knows[2].whole = 0; teams[1].knows[2].whole = 0; teams[2].knows[2].whole = 0; settle() };
  do
  :: d_step { !me.dead && ISNEWS(NEXT) -> hear(NEXT) }
  :: d_step { !me.dead && ISNEWS(LAST) -> hear(LAST) }
#ifdef NO_ORDER
  :: d_step { !me.dead && me.activeTeam != _pid && seen(me.activeTeam).epoch == me.epoch && me.epoch > 0 ->
       seen(me.activeTeam).whole = 0 }
#endif
  :: d_step { !me.dead && me.whole && faults < FAULTS -> faults++; me.whole = 0; me.unbalanced = 0 }
#ifdef JOINS
  :: d_step { !me.dead && me.whole && !me.unbalanced && faults < FAULTS -> faults++; me.unbalanced = 1 }
#endif
  :: d_step { !me.dead && me.unbalanced && me.standby == _pid -> me.unbalanced = 0 }
  :: d_step { !lostOne && faults < FAULTS -> faults++; lostOne = 1; me.dead = 1; me.whole = 0; me.unbalanced = 0 }
#ifndef NO_PROMOTION
  :: d_step { !me.dead && !me.whole && me.activeTeam == _pid -> me.whole = 1 }
#endif
  :: d_step {
       (!me.dead && !me.whole && me.standby == _pid && own(me.activeTeam).whole
#ifndef NO_VOUCHING
       && seen(me.activeTeam).whole && seen(me.activeTeam).epoch == me.epoch
#endif
       && own(me.activeTeam).epoch == me.epoch) -> me.whole = 1
     }
#ifndef NO_PROMOTION
  :: d_step {
       (!me.dead && me.standby == _pid && !me.missesActive && seen(me.activeTeam).epoch == me.epoch
#ifndef NO_WARMTH_CHECK
       && me.whole
#endif
#ifndef NO_FAILURE_CHECK
       && (!seen(me.activeTeam).whole
#ifndef NO_REBALANCING
       || seen(me.activeTeam).unbalanced
#ifndef NO_BALANCE_CHECK
       && !me.unbalanced
#endif
#endif
       )
#endif
       ) -> assert(me.whole); takeOver()
     }
#endif
  :: d_step {
       (!me.dead && me.missesActive && seen(THIRD).missesActive && FIRST_IN_LINE
#ifndef NO_FRESH_VOTES
       && seen(THIRD).epoch == me.epoch && seen(THIRD).turn == me.turn
#endif
       ) -> takeOver()
     }
#ifndef NO_NEW_STANDBY
  :: d_step {
       !me.dead && me.activeTeam == _pid && seen(me.standby).dead -> me.standby = BEST;
#ifndef NO_TURNS
       me.turn++
#endif
     }
#endif
  :: timeout ->
     assert(me.dead || own(me.activeTeam).activeTeam == me.activeTeam && own(me.activeTeam).whole
       && !own(me.activeTeam).unbalanced && me.standby == own(me.activeTeam).standby && own(me.standby).whole);
     break
  od
}
