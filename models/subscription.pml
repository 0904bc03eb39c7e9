/*
 * Subscribers that keep a target equal to one object, beside takeovers, closes, handler failures,
 * crashes, resets and the expiry of the change log. It models Subscription, FeedDelivery and
 * StoredSubscription. A pause or partition is any delay, so a standby may take over at any time.
 *
 * Invariants:
 *   1. Once nothing is left to deliver, the target has the object's value. The exception is a
 *      replaced owner that crashes after its handler has written.
 *   2. No subscriber or reset stores a position that the change log no longer has.
 *
 * Each of these options removes one rule:
 *   UNLIMITED_RESET    a reset ignores an owner at the scan's snapshot
 *   DROPPED_AT_CLOSE   a closed subscriber gives up its last write
 *   REWOUND_POSITION   a replaced owner rewinds the position, in place of storing OIDs
 *   CLEARED_BY_RESET   a reset clears OIDs that were stored after the scan's snapshot
 *   CONFIRMED_EARLY    a renewal also confirms the handler call that is still running
 *   CLEARED_EARLY      a renewal clears the stored OIDs before they are delivered
 */
#ifndef SUBSCRIBERS
#define SUBSCRIBERS 2
#endif
#ifndef COMMITS
#define COMMITS 2
#endif
#ifndef ACQUISITIONS
#define ACQUISITIONS 3
#endif
#ifndef RESETS
#define RESETS 1
#endif
#define NO_OWNER 255

mtype = { STANDBY, POLLING, HANDLING, WRITTEN, ENDED, NO_SCAN, PLANNED, SCANNED };

/* The database. A value is the TID of the object's last change. */
byte last_tid, horizon, value_at[COMMITS + 1];
byte target;

/* The stored record. has_repeat: its repeatOids has the object. */
byte position, generation, owner = NO_OWNER, owner_start;
bool has_repeat;

typedef Subscriber {
  mtype phase = STANDBY;
  byte reached, saved, snapshot, start_generation;
  bool must_repeat;    /* the delivery has yet to pass the stored OIDs to the handler */
  bool is_unconfirmed; /* a handler call has ended since the last renewal */
  bool is_running_call_confirmed;
};
Subscriber subscribers[SUBSCRIBERS];

/* The scan, and the record at its snapshot. */
mtype scan_phase = NO_SCAN;
byte scan_tid, scan_generation, scan_owner_start;
bool was_owned;

byte acquisition_count, reset_count;
bool is_excused;

#define self subscribers[index]
#define is_current (owner == index && generation == self.start_generation)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

inline clear_subscriber() {
  self.phase = STANDBY; self.reached = 0; self.saved = 0; self.snapshot = 0;
  self.start_generation = 0; self.must_repeat = false; self.is_unconfirmed = false;
  self.is_running_call_confirmed = false
}

inline save_position() {
  position = self.reached; self.saved = self.reached; self.is_unconfirmed = false;
#ifdef CLEARED_EARLY
  has_repeat = false;
#else
  has_repeat = has_repeat && self.must_repeat;
#endif
#ifdef CONFIRMED_EARLY
  self.is_running_call_confirmed = self.phase == HANDLING || self.phase == WRITTEN
#endif
}

inline end_call() {
  self.is_unconfirmed = self.is_unconfirmed || !self.is_running_call_confirmed;
  self.is_running_call_confirmed = false
}

active [SUBSCRIBERS] proctype run_subscriber() {
  byte index = _pid;
end:
  do
  :: atomic { self.phase == STANDBY && acquisition_count < ACQUISITIONS ->
       acquisition_count++; owner = index; owner_start = last_tid;
       self.phase = POLLING; self.reached = position; self.saved = position;
       self.snapshot = last_tid; self.start_generation = generation; self.must_repeat = has_repeat }
  /* A replica may lag, but a client's snapshots never fall. */
  :: atomic { self.phase == POLLING && self.snapshot < last_tid -> self.snapshot++ }
  :: atomic { self.phase == POLLING && self.reached >= horizon ->
       if
       :: self.must_repeat || value_at[self.snapshot] > self.reached -> self.phase = HANDLING
       :: else -> self.reached = self.snapshot
       fi }
  :: atomic { self.phase == HANDLING -> target = value_at[self.snapshot]; self.phase = WRITTEN }
  :: atomic { self.phase == WRITTEN ->
       end_call(); self.reached = self.snapshot; self.must_repeat = false; self.phase = POLLING }
  /* The handler throws. */
  :: atomic { self.phase == HANDLING || self.phase == WRITTEN -> end_call(); self.phase = ENDED }
  /* A close, a failed feed, or the loss of the ownership or of the generation. */
  :: atomic { self.phase == POLLING -> self.phase = ENDED }
  :: atomic { self.phase != STANDBY && is_current -> save_position() }
  :: atomic { self.phase == ENDED ->
       if
       :: is_current -> save_position()
#ifdef REWOUND_POSITION
       :: else -> position = min(position, self.saved); generation++
#else
       :: !is_current && self.is_unconfirmed -> has_repeat = true; generation++
       :: else
#endif
       fi;
       owner = (owner == index -> NO_OWNER : owner);
       clear_subscriber() }
#ifdef DROPPED_AT_CLOSE
  :: atomic { self.phase == ENDED -> clear_subscriber() }
#endif
  /* A crash. */
  :: atomic { self.phase != STANDBY ->
       is_excused = is_excused || (owner != index && (self.is_unconfirmed || self.phase == WRITTEN));
       clear_subscriber() }
  od
}

active proctype run_environment() {
  byte index;
  bool is_settled;
end:
  do
  :: atomic { last_tid < COMMITS ->
       last_tid++;
       if
       :: value_at[last_tid] = last_tid
       :: value_at[last_tid] = value_at[last_tid - 1]
       fi }
  :: atomic { horizon < position && (scan_phase == NO_SCAN || horizon < scan_tid) -> horizon++ }
  :: atomic { scan_phase == NO_SCAN && reset_count < RESETS ->
       reset_count++; scan_phase = PLANNED; scan_tid = last_tid; scan_generation = generation;
       was_owned = owner != NO_OWNER; scan_owner_start = owner_start }
  :: atomic { scan_phase == PLANNED -> target = value_at[scan_tid]; scan_phase = SCANNED }
  :: atomic { scan_phase == SCANNED ->
#ifdef UNLIMITED_RESET
       position = scan_tid;
#else
       position = (was_owned -> min(scan_tid, max(position, scan_owner_start)) : scan_tid);
#endif
#ifdef CLEARED_BY_RESET
       has_repeat = false;
#else
       has_repeat = has_repeat && generation != scan_generation;
#endif
       generation++; scan_phase = NO_SCAN;
       scan_tid = 0; scan_generation = 0; was_owned = false; scan_owner_start = 0 }
  :: atomic {
       is_settled = position == last_tid && !has_repeat && scan_phase == NO_SCAN;
       for (index : 0 .. SUBSCRIBERS - 1) {
         is_settled = is_settled && self.phase != WRITTEN && !self.is_unconfirmed
       }
       assert(!is_settled || is_excused || target == value_at[last_tid]);
       assert(position >= horizon);
       index = 0; is_settled = false }
  od
}
