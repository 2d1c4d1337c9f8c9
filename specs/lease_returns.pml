/* A client returns its lease on one key through a relay to the leader (src/lease), while another client of the relay
 * may hold it too. Grants and returns may be delayed, lost or repeated. read_leases.pml covers terms and revocations.
 *
 * Invariant: whoever uses the key is recorded by its grantor, so a change that finds no holder needs no revocation.
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define MAX_RETURN_COUNT 2
#define LEADER 0 /* The link from the leader to the relay. */
#define RELAY 1  /* The link from the relay to the client. */

/* At the grantor. */
bool is_granted[2];
byte received_return_count[2];
/* At the holder. */
bool holds[2];
byte return_count[2];
/* Bit N is set once a grant with return count N, or return number N, has been sent. Either can then always arrive. */
byte sent_grants[2], sent_returns[2];

bool other_client_holds;

inline grant(link) {
  is_granted[link] = true;
  sent_grants[link] = sent_grants[link] | (1 << received_return_count[link])
}

inline drop(link) {
  holds[link] = false;
  return_count[link]++;
  sent_returns[link] = sent_returns[link] | (1 << return_count[link])
}

active proctype system() {
  byte link, number;
end:
  do
  :: atomic { grant(LEADER) }
  :: atomic { holds[LEADER] -> grant(RELAY) }
  :: atomic { holds[LEADER] -> other_client_holds = true }
  :: atomic { other_client_holds = false }

  :: atomic { return_count[RELAY] < MAX_RETURN_COUNT -> drop(RELAY) }
#ifdef MUTATION_RELAY_IGNORES_OTHER_CLIENTS
  :: atomic { return_count[LEADER] < MAX_RETURN_COUNT && !is_granted[RELAY] -> drop(LEADER) }
#else
  :: atomic { return_count[LEADER] < MAX_RETURN_COUNT && !is_granted[RELAY] && !other_client_holds -> drop(LEADER) }
#endif

  :: atomic {
       select(link : LEADER .. RELAY);
       select(number : 0 .. MAX_RETURN_COUNT);
       if
       :: sent_grants[link] & (1 << number) ->
#ifdef MUTATION_NO_RETURN_COUNT_CHECK
          holds[link] = true
#else
          holds[link] = holds[link] || number >= return_count[link]
#endif
#ifdef MUTATION_REPEATED_RETURN_APPLIES
       :: (sent_returns[link] & (1 << number)) && number >= received_return_count[link] ->
#else
       :: (sent_returns[link] & (1 << number)) && number > received_return_count[link] ->
#endif
          is_granted[link] = false; received_return_count[link] = number
       /* A renewal reports the return as lost. */
       :: number <= return_count[link] && number > received_return_count[link] -> received_return_count[link] = number
       :: true
       fi;
       link = 0; number = 0
     }

  :: atomic {
       assert(!holds[RELAY] || is_granted[RELAY]);
       assert(!(is_granted[RELAY] || other_client_holds) || holds[LEADER]);
       assert(!holds[LEADER] || is_granted[LEADER])
     }
  od
}
