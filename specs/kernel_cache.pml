/* The kernel's cache of one name, and of its parent's attributes, under a mount's lease (src/fuse/live/kernel_cache.h).
 *
 * The mount may stop for any time between any two steps. The kernel starts a timeout when the caller runs, which may
 * take any time too. A path walk uses the cached name after a check of the parent's attributes, cached or requested.
 * Invariant: a walk that begins after the name has changed does not use it (I5).
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define TERM 6
#define TIMEOUT 2
#ifdef MUTATION_NO_MARGIN
#define MARGIN 0
#else
#define MARGIN TIMEOUT
#endif

/* Times are the ticks that remain. */
byte term = TERM, name_timeout, attribute_timeout;
bool holds = true, is_revoking, is_acknowledged, has_changed;
/* The kernel's replies whose callers have yet to run. */
bool is_name_unapplied, are_attributes_unapplied, are_attributes_discarded;
/* What the mount knows of them. */
bool is_name_unconfirmed, are_attributes_unconfirmed;
byte expiry_wait, revocation_delay;

#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

#if defined(MUTATION_NO_EXPIRY_WAIT)
#define MAY_HAVE_NAME is_name_unconfirmed
#elif defined(MUTATION_TIMEOUT_FROM_REPLY)
#define MAY_HAVE_NAME (name_timeout > 0)
#else
#define MAY_HAVE_NAME (is_name_unconfirmed || expiry_wait > 0)
#endif

#ifdef MUTATION_NO_REVOCATION_BEFORE_EXPIRY
#define HAS_REVOKED_NAME (MAY_HAVE_NAME && !holds)
#else
#define HAS_REVOKED_NAME (MAY_HAVE_NAME && (!holds || revocation_delay == 0))
#endif

#ifdef MUTATION_BOTH_UNAPPLIED
#define EXCLUDES(is_unconfirmed) true
#else
#define EXCLUDES(is_unconfirmed) !is_unconfirmed
#endif

active proctype system() {
end:
  do
  :: atomic {
       DECREMENT(term); DECREMENT(name_timeout); DECREMENT(attribute_timeout); DECREMENT(expiry_wait);
       DECREMENT(revocation_delay)
     }

  /* The mount. */
  :: atomic { !is_revoking -> term = TERM }
  :: atomic { holds && term > MARGIN && !is_name_unconfirmed && EXCLUDES(are_attributes_unconfirmed) ->
       is_name_unapplied = true; is_name_unconfirmed = true; revocation_delay = term - MARGIN / 2
     }
  /* The parent's GETATTR, with or without a timeout. */
  :: atomic { !HAS_REVOKED_NAME ->
       assert(!has_changed || (name_timeout == 0 && !is_name_unapplied));
       if
       :: term > MARGIN && !are_attributes_unconfirmed && EXCLUDES(is_name_unconfirmed) ->
          are_attributes_unapplied = true; are_attributes_unconfirmed = true; are_attributes_discarded = false
       :: skip
       fi
     }
  /* A caller's next request, or its state in /proc. */
  :: atomic { is_name_unconfirmed && !is_name_unapplied -> is_name_unconfirmed = false; expiry_wait = TIMEOUT }
  :: atomic { are_attributes_unconfirmed && !are_attributes_unapplied -> are_attributes_unconfirmed = false }
  :: atomic { is_revoking && holds ->
#ifndef MUTATION_NO_INVALIDATION
       attribute_timeout = 0; are_attributes_discarded = true;
#endif
       holds = false; is_acknowledged = true
     }

  /* The kernel. */
  :: atomic { is_name_unapplied -> is_name_unapplied = false; name_timeout = TIMEOUT }
  :: atomic { are_attributes_unapplied ->
       are_attributes_unapplied = false; attribute_timeout = (are_attributes_discarded -> 0 : TIMEOUT)
     }

  /* Another host's change. It sends no revocation for a lease that has expired. */
  :: atomic { is_revoking = true }
  :: atomic { is_revoking && (is_acknowledged || term == 0) -> has_changed = true }

  :: atomic { assert(!has_changed || name_timeout == 0 || attribute_timeout == 0) }
  od
}
