/* The kernel's cache of one directory name under a mount's lease (src/fuse/live/kernel_cache.h).
 *
 * The mount may stop for any time between any two steps, also between its check of the lease and its reply. The kernel
 * starts the timeout when the caller runs, which is at most CALLER_DELAY after the reply.
 * Invariant: the kernel's timeout runs only while the name is unchanged (I5).
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define TERM 6
#define TIMEOUT 1
#define CALLER_DELAY 2
#ifdef MUTATION_NO_MARGIN
#define MARGIN 0
#else
#define MARGIN (TIMEOUT + CALLER_DELAY)
#endif

/* Times are the ticks that remain. */
byte term = TERM, reply_deadline, caller_delay, kernel_timeout, expiry_wait;
bool holds = true, is_revoking, is_acknowledged, has_changed;
bool has_unwritten_reply, is_caller_waking, is_unconfirmed;

#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

active proctype system() {
end:
  do
  :: atomic { !is_caller_waking || caller_delay > 0 ->
       DECREMENT(term); DECREMENT(reply_deadline); DECREMENT(caller_delay); DECREMENT(kernel_timeout);
       DECREMENT(expiry_wait)
     }

  /* The mount, whose one thread does nothing else between a check and its reply. */
  :: atomic { !has_unwritten_reply && !is_revoking -> term = TERM }
  :: atomic { !has_unwritten_reply && !is_caller_waking && holds && term > MARGIN ->
       has_unwritten_reply = true; reply_deadline = term - MARGIN; is_unconfirmed = true
     }
  :: atomic { has_unwritten_reply ->
       has_unwritten_reply = false;
#ifdef MUTATION_NO_REPLY_DEADLINE
       is_caller_waking = true;
#else
       is_caller_waking = reply_deadline > 0;
#endif
       caller_delay = CALLER_DELAY; reply_deadline = 0
     }
  /* The caller's next request. */
  :: atomic { !has_unwritten_reply && is_unconfirmed && !is_caller_waking ->
       is_unconfirmed = false; expiry_wait = TIMEOUT
     }
  :: atomic { !has_unwritten_reply && is_revoking -> holds = false }
#if defined(MUTATION_NO_EXPIRY_WAIT)
  :: atomic { !holds && !is_unconfirmed -> is_acknowledged = true }
#elif defined(MUTATION_TIMEOUT_FROM_REPLY)
  :: atomic { !holds && kernel_timeout == 0 -> is_acknowledged = true }
#else
  :: atomic { !holds && !is_unconfirmed && expiry_wait == 0 -> is_acknowledged = true }
#endif

  /* The kernel. */
  :: atomic { is_caller_waking -> is_caller_waking = false; caller_delay = 0; kernel_timeout = TIMEOUT }

  /* Another host's change. */
  :: atomic { is_revoking = true }
  :: atomic { is_revoking && (is_acknowledged || term == 0) -> has_changed = true }

  :: atomic { assert(kernel_timeout == 0 || !has_changed) }
  od
}
