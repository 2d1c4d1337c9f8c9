/* The kernel's cache of one name under a mount's lease (src/fuse/live/kernel_cache.h).
 *
 * The mount may stop for any time between any two steps, and may be replaced by a successor. The kernel starts a timeout
 * when the caller runs, which may take any time too, and its timeouts stand still during a suspend. A path walk uses
 * the cached name after a check of the parent's attributes.
 * Invariant: a walk that begins after the name has changed does not use it (I5).
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define TERM 6
#define TIMEOUT 2

/* Times are the ticks that remain. */
byte term = TERM, name_timeout, attribute_timeout;
bool holds = true, is_revoking, is_acknowledged, has_changed;
/* A reply whose caller has yet to run. */
bool is_name_unapplied;
/* What the mount knows of it. */
bool is_name_unconfirmed, is_name_revoked;
byte expiry_wait;

#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

#if defined(MUTATION_NO_EXPIRY_WAIT)
#define MAY_HAVE_NAME is_name_unconfirmed
#elif defined(MUTATION_TIMEOUT_FROM_REPLY)
#define MAY_HAVE_NAME (name_timeout > 0)
#else
#define MAY_HAVE_NAME (is_name_unconfirmed || expiry_wait > 0)
#endif

#ifdef MUTATION_NO_EXPIRY_CHECK
#define HAS_REVOKED_NAME (MAY_HAVE_NAME && is_name_revoked)
#else
#define HAS_REVOKED_NAME (MAY_HAVE_NAME && (is_name_revoked || term == 0))
#endif

active proctype system() {
end:
  do
  /* The lease's clock, and the kernel's, which may miss a tick. */
  :: atomic { DECREMENT(term) }
  :: atomic { DECREMENT(term); DECREMENT(name_timeout); DECREMENT(attribute_timeout); DECREMENT(expiry_wait) }

  /* The mount. */
  :: atomic { !is_revoking -> term = TERM }
  :: atomic { holds && term > 0 && !is_name_unconfirmed && !HAS_REVOKED_NAME ->
       is_name_unapplied = true; is_name_unconfirmed = true; is_name_revoked = false
     }
  /* A caller's next request, or its state in /proc. */
  :: atomic { is_name_unconfirmed && !is_name_unapplied -> is_name_unconfirmed = false; expiry_wait = TIMEOUT }
  :: atomic { is_revoking && holds ->
#ifndef MUTATION_NO_REVOCATION
       is_name_revoked = true;
#endif
       holds = false; is_acknowledged = true; attribute_timeout = 0
     }
  /* A successor, which gets none of the predecessor's revocations. */
  :: atomic { holds ->
#ifdef MUTATION_NO_INHERITANCE
       is_name_unconfirmed = false; expiry_wait = TIMEOUT;
#else
       is_name_unconfirmed = MAY_HAVE_NAME;
#endif
       is_name_revoked = true; holds = false
     }

  /* The kernel. */
  :: atomic { is_name_unapplied -> is_name_unapplied = false; name_timeout = TIMEOUT }
  /* A walk passes the parent's check. */
  :: atomic { attribute_timeout > 0 || !HAS_REVOKED_NAME ->
       assert(!has_changed || (name_timeout == 0 && !is_name_unapplied));
#ifdef MUTATION_ATTRIBUTE_TIMEOUT
       attribute_timeout = (attribute_timeout == 0 && holds && term > TIMEOUT -> TIMEOUT : attribute_timeout)
#endif
     }

  /* Another host's change. It sends no revocation for a lease that has expired. */
  :: atomic { is_revoking = true }
  :: atomic { is_revoking && (is_acknowledged || term == 0) -> has_changed = true }
  od
}
