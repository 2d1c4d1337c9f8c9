/* A write lease on one file (src/rpc/schema/write_lease.h). The holder buffers writes and answers its own reads.
 * Another host reads and writes. Messages may be delayed, lost or reordered, anyone may pause for any time, and the
 * leader may change. Time advances in ticks.
 *
 * Invariants: a read on either host includes every write that has returned, except the buffered writes of a holder
 * whose lease was broken; buffered writes commit in order, and never after another host's write (I18).
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define DURATION 2
#define MAX_WRITE_COUNT 2
#define EXPIRED 255

/* Replicated state. */
bool is_held = true;         /* Attributes::write_lease_holder. */
bool accepts_changes = true; /* Inode::write_lease. */
bool was_broken;             /* Session::last_break_version. */
byte applied_count;
bool is_queued[MAX_WRITE_COUNT];
bool has_foreign_write;

/* The leader's soft state. */
byte silence;
bool is_recalled;
bool is_break_proposed;

/* The holder. */
byte write_count;
bool is_ending;
bool is_answered[MAX_WRITE_COUNT];
byte validity_age = EXPIRED; /* Since it sent its last answered watch. */

/* The watch in flight. */
mtype = {IDLE, SENT, ARRIVED, ANSWERED};
mtype watch = IDLE;
byte watch_age;
bool notice_names_lease;

inline advance(age) {
  if
  :: age < DURATION -> age++
  :: else
  fi
}

inline apply_write(index) {
  assert(!has_foreign_write);
  assert(index == applied_count);
  is_queued[index] = false;
  applied_count++
}

active proctype system() {
  byte index;
end:
  do
  :: atomic { advance(silence); advance(validity_age); advance(watch_age) }

  /* The watch. */
  :: atomic { watch = SENT; watch_age = 0 }
  :: atomic { watch == SENT -> watch = ARRIVED; silence = 0 }
  :: atomic {
       watch == ARRIVED -> watch = ANSWERED;
#if defined(MUTATION_NOTICE_OMITS_BREAKS)
       notice_names_lease = is_recalled
#elif defined(MUTATION_RECALL_ENDS_AT_PROPOSAL)
       notice_names_lease = (is_recalled && !is_break_proposed) || was_broken
#else
       notice_names_lease = is_recalled || was_broken
#endif
     }
  :: atomic {
       watch == ANSWERED -> watch = IDLE;
       is_ending = is_ending || notice_names_lease;
#ifdef MUTATION_VALIDITY_FROM_REPLY
       validity_age = 0
#else
       validity_age = watch_age
#endif
     }

  /* The holder's calls. */
  :: atomic { !is_ending && validity_age < DURATION && write_count < MAX_WRITE_COUNT -> assert(is_held); write_count++ }
  :: atomic { !is_ending && validity_age < DURATION -> assert(!has_foreign_write) }
  :: atomic { is_ending = true }

  /* A buffered write reaches the log, in any order. */
  :: atomic {
       select(index : 0 .. MAX_WRITE_COUNT - 1);
       if
       :: index < write_count && !is_answered[index] ->
          is_answered[index] = true;
          is_queued[index] = accepts_changes;
#ifdef MUTATION_NO_QUEUE
          if
          :: is_queued[index] -> apply_write(index)
          :: else
          fi
#else
          do
          :: applied_count < MAX_WRITE_COUNT && is_queued[applied_count] -> apply_write(applied_count)
          :: else -> break
          od
#endif
       :: else
       fi;
       index = 0
     }
  /* The holder returns the lease. */
#ifdef MUTATION_RETURN_BEFORE_FLUSH
  :: atomic { is_ending -> is_held = false; accepts_changes = false }
#else
  :: atomic { is_ending && is_answered[0] + is_answered[1] == write_count -> is_held = false; accepts_changes = false }
#endif

  /* The other host. */
  :: atomic { is_held -> is_recalled = true }
  :: atomic { !is_held -> assert(applied_count == write_count || was_broken) }
#ifdef MUTATION_WRITE_KEEPS_BROKEN_LEASE
  :: atomic { !is_held -> has_foreign_write = true }
#else
  :: atomic { !is_held -> has_foreign_write = true; accepts_changes = false }
#endif

  /* The leader. */
  :: atomic { is_recalled && is_held && silence >= DURATION -> is_break_proposed = true }
  :: atomic { is_break_proposed -> is_break_proposed = false; was_broken = was_broken || is_held; is_held = false }
  :: atomic { !is_held -> is_recalled = false }
  /* A new leader has applied or discarded every earlier proposal, and the old one can answer no more watches. */
  :: atomic {
       is_recalled = false; is_break_proposed = false;
       watch = (watch == ARRIVED -> IDLE : watch);
#ifdef MUTATION_NEW_LEADER_DOES_NOT_WAIT
       silence = DURATION
#else
       silence = 0
#endif
     }
  od
}
