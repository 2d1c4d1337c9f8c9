/* A shared watch of one file, from a leader through a relay to two hosts (src/lease). A notice keeps the watch, and
 * grants, notices and returns overtake each other. read_leases.pml covers terms, revocations and silent holders.
 *
 * Invariant: once another session's write has returned, the kernel of each host that has the file open has it (I19).
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define MAX_VALUE 2
#define NONE 2    /* As the watcher at the leader. The hosts' sessions are 0 and 1. */
#define SEVERAL 3 /* As a writer, it is a session of another relay. */

byte value, writer = NONE;
byte required_values[2]; /* For each host, the last write of another session that has returned. */
/* The leader. */
byte watcher = NONE, notice_count, leader_return_count;
bool awaits_relay;
/* The relay. At most one notice is unacknowledged, and it has `value` and `writer`. */
bool is_relaying;
byte relay_received, relay_return_count;
bool has_return;
byte returned_watcher;

typedef Host {
  /* Its query: 0 none, 1 on its way to the relay, 2 on its way to the host. */
  byte stage, grant_value, grant_count, grant_return_count;
  /* At the relay. */
  bool is_subscribed, is_awaited;
  byte sent_count, received_return_count;
  /* At the host. */
  bool is_open;
  byte received_count, return_count, kernel_value;
}
Host hosts[2];
#define host hosts[index]

inline end_query() { host.stage = 0; host.grant_value = 0; host.grant_count = 0; host.grant_return_count = 0 }

inline send_return(session) {
  relay_return_count++; has_return = true; returned_watcher = session
}

active proctype system() {
  byte index;
end:
  do
  :: atomic {
       select(index : 0 .. 1);
       if
       /* An open. The leader answers, and then the relay passes the grant on or refuses it. */
       :: host.stage == 0 && !host.is_open ->
#ifdef MUTATION_LEADER_KEEPS_FIRST_SESSION
          watcher = (watcher == NONE -> index : watcher);
#else
          watcher = (watcher == NONE || watcher == index -> index : SEVERAL);
#endif
          host.stage = 1; host.grant_value = value; host.grant_count = notice_count;
          host.grant_return_count = leader_return_count
       :: host.stage == 1 ->
          if
#if defined(MUTATION_RELAY_ACCEPTS_CROSSED_GRANT)
          :: host.grant_return_count >= relay_return_count ->
#elif defined(MUTATION_GRANT_PRECEDES_RETURN)
          :: host.grant_count >= relay_received ->
#else
          :: host.grant_count >= relay_received && host.grant_return_count >= relay_return_count ->
#endif
             host.is_subscribed = true;
             host.stage = 2; host.grant_count = host.sent_count; host.grant_return_count = host.received_return_count
          :: true -> end_query()
          fi
       :: host.stage == 2 ->
          if
#ifdef MUTATION_HOST_ACCEPTS_CROSSED_GRANT
          :: true ->
#else
          :: host.grant_count >= host.received_count && host.grant_return_count >= host.return_count ->
#endif
             host.is_open = true; host.kernel_value = host.grant_value
          :: true
          fi;
          end_query()
       :: host.is_open -> host.is_open = false; host.kernel_value = 0

       /* The host gets a notice, and its acknowledgement returns a watch that it does not use. */
       :: host.received_count < host.sent_count ->
          host.received_count++;
          if
          :: host.is_open -> host.kernel_value = value
          :: else -> host.return_count++
          fi
       :: host.is_awaited && host.received_count == host.sent_count ->
          host.is_awaited = false;
          host.is_subscribed = host.is_subscribed && host.received_return_count == host.return_count;
          host.received_return_count = host.return_count
       :: else
       fi;
       index = 0
     }

  /* A write: commit, notify, wait, return. */
  :: atomic { writer == NONE && value < MAX_VALUE ->
       if
       :: writer = 0
       :: writer = SEVERAL
       fi;
       value++;
       if
       :: watcher != NONE && (watcher != writer || writer == SEVERAL) -> notice_count++; awaits_relay = true
       :: else
       fi
     }
  :: atomic { relay_received < notice_count ->
       relay_received++; is_relaying = true;
       for (index : 0 .. 1) {
         if
         :: host.is_subscribed && index != writer -> host.sent_count++; host.is_awaited = true
         :: else
         fi
       }
       index = 0
     }
#ifdef MUTATION_RELAY_ACKNOWLEDGES_EARLY
  :: atomic { is_relaying ->
#else
  :: atomic { is_relaying && !hosts[0].is_awaited && !hosts[1].is_awaited ->
#endif
       is_relaying = false; awaits_relay = false;
       if
       :: !hosts[0].is_subscribed && !hosts[1].is_subscribed -> send_return(NONE)
#ifdef MUTATION_RESTRICTION_IGNORES_OTHER_HOST
       :: hosts[0].is_subscribed && writer == 0 -> send_return(0)
#else
       :: hosts[0].is_subscribed && !hosts[1].is_subscribed && writer == 0 -> send_return(0)
#endif
       :: true
       fi
     }
  :: atomic { has_return ->
       if
       :: watcher = (watcher == NONE -> NONE : returned_watcher)
       :: true /* A commit has taken the return along, without the restriction. */
       fi;
       leader_return_count = relay_return_count; has_return = false; returned_watcher = 0
     }
  :: atomic { writer != NONE && !awaits_relay ->
       required_values[0] = (writer == 0 -> required_values[0] : value); required_values[1] = value; writer = NONE
     }
  :: atomic {
       assert(!hosts[0].is_open || hosts[0].kernel_value >= required_values[0]);
       assert(!hosts[1].is_open || hosts[1].kernel_value >= required_values[1])
     }
  od
}
