/* Read leases of one key, from a leader through a relay to a client (src/lease).
 *
 * Every message may be delayed without bound or lost, and the relay has no clock that the others rely on.
 * Invariant: while the client is within its term, whatever it or the relay caches is the committed value (I5).
 *
 * The leader reads an answer on a query loop, from a replica of its state, and grants the lease later on its own loop
 * (src/meta/query_loops). The grant depends on a ticket that the query loop got before it read: the leader's term, and
 * a time before which every change had been published to the replica. The key must have no mark of that time or later.
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define TERM 2
#define MAX_VALUE 2

/* Times are the ticks that remain, so that the state space is finite. */
byte value;
bool is_changing;
byte leader_term = 1, takeover_wait;
/* For the two voters of the next leader: what remains of a term that began when each last answered the first leader. */
byte candidate_wait, voter_wait;
bool leader_granted, leader_revoking;
byte leader_count, leader_expiry, leader_deadline;

/* Marks and tickets are logical times. A change marks the key when it starts, and again when it has been published. */
#define MARK (2 * value + is_changing)
#define SETTLED_TIME (is_changing -> MARK : MARK + 1)
byte published_value;
/* 0: none, 1: the query loop has a ticket, 2: it has read. */
byte read_stage, ticket_term, ticket_time, read_value;

byte relay_term = 1, relay_received, relay_value;
bool relay_holds, relay_granted, relay_revoking;
byte relay_count, relay_expiry, relay_deadline;

bool client_holds;
byte client_received, client_value, client_term;

bool has_relay_grant, has_client_grant;
byte relay_grant_term, relay_grant_count, relay_grant_value, client_grant_count, client_grant_value;
/* 0: none, 1: on its way to the leader, 2: to the relay, 3: to the client. */
byte renewal_stage, renewal_term, renewal_count, renewal_remaining;

#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

inline drop_relay_lease() {
  relay_holds = false;
  relay_value = 0;
  if
  :: relay_granted -> relay_granted = false; relay_count++; relay_revoking = true; relay_deadline = relay_expiry
  :: else
  fi
}

inline deliver_to_relay(term, count) {
  if
  :: term != relay_term || count > relay_received -> drop_relay_lease(); relay_term = term; relay_received = count
  :: else
  fi
}

inline deliver_to_client(count) {
  if
  :: count > client_received -> client_received = count; client_holds = false; client_value = 0
  :: else
  fi
}

active proctype system() {
end:
  do
  :: atomic {
       DECREMENT(takeover_wait); DECREMENT(leader_expiry); DECREMENT(leader_deadline);
       DECREMENT(candidate_wait); DECREMENT(voter_wait);
       DECREMENT(relay_expiry); DECREMENT(relay_deadline); DECREMENT(client_term); DECREMENT(renewal_remaining)
     }
  :: atomic { leader_term == 1 ->
       leader_term = 2; leader_granted = false; leader_revoking = false; leader_count = 0; leader_expiry = 0;
       is_changing = false;
       /* The node may have lost its leadership and won it again. A read before that can lack the commits in between. */
       if
       :: read_stage == 2 && read_value > 0 -> read_value--
       :: true
       fi;
#if defined(MUTATION_ONLY_CANDIDATE_SILENCE)
       takeover_wait = candidate_wait;
#elif !defined(MUTATION_NO_TAKEOVER_WAIT)
       takeover_wait = (candidate_wait > voter_wait -> candidate_wait : voter_wait);
#endif
       candidate_wait = 0; voter_wait = 0
     }

  /* A write: revoke, wait, commit. */
  :: atomic { !is_changing && value < MAX_VALUE ->
       is_changing = true;
       if
       :: leader_granted ->
          leader_granted = false; leader_count++; leader_revoking = true; leader_deadline = leader_expiry
       :: else
       fi
     }
#ifdef MUTATION_NO_REVOCATION_WAIT
  :: atomic { is_changing && takeover_wait == 0 ->
#else
  :: atomic { is_changing && takeover_wait == 0 && (!leader_revoking || leader_deadline == 0) ->
#endif
       value++; is_changing = false; leader_revoking = false;
#ifndef MUTATION_PUBLICATION_AFTER_MARK
       published_value = value
#endif
     }
  :: atomic { published_value < value -> published_value = value }
  :: atomic { relay_term == leader_term -> deliver_to_relay(leader_term, leader_count) }
  :: atomic { deliver_to_client(relay_count) }
  :: atomic { relay_revoking && (client_received == relay_count || relay_deadline == 0) -> relay_revoking = false }
#ifdef MUTATION_EARLY_ACKNOWLEDGEMENT
  :: atomic { relay_term == leader_term && relay_received == leader_count -> leader_revoking = false }
#else
  :: atomic { relay_term == leader_term && relay_received == leader_count && !relay_revoking ->
       leader_revoking = false
     }
#endif

  /* Grants and revocations overtake each other. What was cached under a lease stays when it is granted again. */
  :: atomic { read_stage == 0 -> read_stage = 1; ticket_term = leader_term; ticket_time = SETTLED_TIME }
  :: atomic { read_stage == 1 -> read_stage = 2; read_value = published_value }
  :: atomic { read_stage == 2 && !has_relay_grant && relay_term == leader_term ->
#ifdef MUTATION_TICKET_FROM_AFTER_READ
       ticket_time = SETTLED_TIME;
#endif
#ifdef MUTATION_NO_TICKET_TERM_CHECK
       ticket_term = leader_term;
#endif
       if
       :: ticket_term == leader_term && MARK < ticket_time ->
          leader_granted = true; has_relay_grant = true;
          relay_grant_term = leader_term; relay_grant_count = leader_count; relay_grant_value = read_value
       :: else
       fi;
       read_stage = 0; ticket_term = 0; ticket_time = 0; read_value = 0
     }
  :: atomic { has_relay_grant ->
       if
#ifdef MUTATION_NO_GRANT_COUNT_CHECK
       :: relay_grant_term == relay_term ->
#else
       :: relay_grant_term == relay_term && relay_grant_count >= relay_received ->
#endif
          relay_value = (relay_holds -> relay_value : relay_grant_value); relay_holds = true
       :: true
       fi;
       has_relay_grant = false; relay_grant_term = 0; relay_grant_count = 0; relay_grant_value = 0
     }
  :: atomic { relay_holds && !has_client_grant ->
       relay_granted = true; has_client_grant = true; client_grant_count = relay_count; client_grant_value = relay_value
     }
  :: atomic { has_client_grant ->
       if
       :: client_grant_count >= client_received ->
          client_value = (client_holds -> client_value : client_grant_value); client_holds = true
       :: true
       fi;
       has_client_grant = false; client_grant_count = 0; client_grant_value = 0
     }

  /* One renewal, which passes the current leader after the client has sent it. That leader's quorum round reaches at
   * least one voter of its successor, and the other may be cut off. */
  :: atomic { renewal_stage == 0 -> renewal_stage = 1; renewal_remaining = TERM }
  :: atomic { renewal_stage == 1 ->
       if
       :: leader_term == 1 -> candidate_wait = TERM
       :: leader_term == 1 -> voter_wait = TERM
       :: else
       fi;
       renewal_stage = 2; leader_expiry = TERM; renewal_term = leader_term; renewal_count = leader_count
     }
  :: atomic { renewal_stage == 2 ->
       deliver_to_relay(renewal_term, renewal_count);
       renewal_stage = 3; relay_expiry = TERM; renewal_term = 0; renewal_count = relay_count
     }
  :: atomic { renewal_stage == 3 ->
       deliver_to_client(renewal_count);
#ifdef MUTATION_TERM_FROM_REPLY
       client_term = TERM;
#else
       client_term = renewal_remaining;
#endif
       renewal_stage = 0; renewal_count = 0; renewal_remaining = 0
     }

  :: atomic { client_term > 0 ->
       assert(!client_holds || client_value == value);
       assert(!relay_holds || relay_value == value)
     }
  od
}
