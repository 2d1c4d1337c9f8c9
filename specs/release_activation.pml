/*
 * Activation, floors and retirement of the releases of one channel (I10, I11, I12, I14).
 *
 * The catalog's committed state is atomic, as Raft makes it. Two sites stage releases in any order and may be wiped. A
 * deposed catalog leader keeps an old `current`. One host resolves `current` through either site, uses one release at a
 * time, reports with delay and loss, and restarts. The retention count is 1.
 *
 *   spin -run -m100000 release_activation.pml
 *
 * The host also receives the deposed leader's answers, which the quorum round rules out. Those need not be fresh, so the
 * model shows that the floor alone keeps a host from going backwards.
 *
 * Each switch (-DNAME) removes one safeguard, and the check must then fail:
 *   MUTATION_NO_CONFIRMATION      a deposed leader's answer counts as a fresh read
 *   MUTATION_NO_STAGING_CHECK     a site announces a current release that it has not staged
 *   MUTATION_NO_FLOOR             the host does not compare an answer with its floor
 *   MUTATION_NO_FLOOR_FLUSH       the floor is lost when the host restarts
 *   MUTATION_NO_REPORT_VERSION    a report counts even if it was made before the host learned of the retirement
 *   MUTATION_NO_LEADER_WAIT       a new leader retires before the sessions that it does not know have expired
 *   MUTATION_NO_PROMISE           a host starts to use a retiring release that it has omitted from a report
 *   MUTATION_NO_INITIAL_PROMISE   a new session starts to use a release that was already retiring in its first answer
 *   MUTATION_NO_RETIRE_CONDITION  a delayed retirement applies although the release was held in between
 */

#define LAST_RELEASE 3
#define BIT(number) (1 << (number))

/* Committed in the catalog. The sets are bit masks of release numbers. */
byte last_number = 1, current = 1, version = 1;
byte retiring, retired;
byte retiring_version[LAST_RELEASE + 1];
bool is_first_held, has_hold_been_used;

/* Soft state of the leader, and the retirement that it has proposed but that is not applied yet. */
bool has_session, is_waiting_for_sessions, has_leader_changed;
byte session_version, session_release;
byte proposed_release, proposed_version;
byte deposed_current = 1;

byte staged[2] = BIT(1);

/* The host. It is live from the answer to its first report until its session expires or it restarts. */
bool is_host_live;
byte host_floor, known_version, known_current, known_retiring, known_retired, used_release;
byte abandoned;  /* The retiring releases that it has promised not to use. */
/* A report on its way to the leader. It may be delivered late, more than once, or never. */
bool is_report_sent;
byte report_version, report_release;

/* The highest release that the host has ever resolved; only the checks read it. */
byte highest_resolved;

inline mark_retiring(number) {
  if
  :: !((retiring | retired) & BIT(number)) && !(number == 1 && is_first_held) ->
       retiring = retiring | BIT(number);
       retiring_version[number] = version
  :: else
  fi
}

inline learn_channel_state() {
  known_version = version;
  known_current = current;
  known_retiring = retiring;
  known_retired = retired;
  abandoned = abandoned & retiring
}

inline end_host_session() {
  is_host_live = false;
  is_report_sent = false;
  report_version = 0;
  report_release = 0;
  used_release = 0;
  known_version = 0;
  known_current = 0;
  known_retiring = 0;
  known_retired = 0;
  abandoned = 0
}

#ifdef MUTATION_NO_REPORT_VERSION
#define HAS_LEARNED(number) true
#else
#define HAS_LEARNED(number) (session_version >= retiring_version[number])
#endif
#define CAN_RETIRE(number)                                                     \
  (!proposed_release && (retiring & BIT(number)) && !is_waiting_for_sessions && \
   (!has_session || (HAS_LEARNED(number) && session_release != number)))

#ifdef MUTATION_NO_RETIRE_CONDITION
#define IS_PROPOSAL_VALID true
#else
#define IS_PROPOSAL_VALID \
  ((retiring & BIT(proposed_release)) && retiring_version[proposed_release] == proposed_version)
#endif

active proctype catalog() {
end:
  do
  :: d_step { last_number < LAST_RELEASE -> last_number++ }
  /* Any site suffices here: the majority and the straggler timeout decide only when this happens. */
  :: d_step {
       current < last_number && ((staged[0] | staged[1]) & BIT(current + 1)) ->
       version++;
       mark_retiring(current);
       current++
     }
  :: d_step {
       !has_hold_been_used && !(retired & BIT(1)) ->
       has_hold_been_used = true;
       is_first_held = true;
       version++;
       retiring = retiring & ~BIT(1)
     }
  :: d_step {
       is_first_held ->
       is_first_held = false;
       version++;
       if
       :: current > 1 -> mark_retiring(1)
       :: else
       fi
     }
  :: d_step { CAN_RETIRE(1) -> proposed_release = 1; proposed_version = retiring_version[1] }
  :: d_step { CAN_RETIRE(2) -> proposed_release = 2; proposed_version = retiring_version[2] }
  :: d_step {
       proposed_release ->
       if
       :: IS_PROPOSAL_VALID ->
            retiring = retiring & ~BIT(proposed_release);
            retired = retired | BIT(proposed_release);
            version++
       :: else
       fi;
       proposed_release = 0;
       proposed_version = 0;
       assert(!(retired & BIT(current)));
       assert(!(is_host_live && used_release && (retired & BIT(used_release))))
     }
  :: d_step {
       !has_leader_changed ->
       has_leader_changed = true;
       deposed_current = current;
       has_session = false;
       session_version = 0;
       session_release = 0;
       proposed_release = 0;
       proposed_version = 0;
#ifndef MUTATION_NO_LEADER_WAIT
       is_waiting_for_sessions = true
#endif
     }
  /* The session timeout passes: a host that has not reported to this leader by now has expired. */
  :: d_step {
       is_waiting_for_sessions ->
       is_waiting_for_sessions = false;
       if
       :: !has_session -> end_host_session()
       :: else
       fi
     }
  :: d_step { has_session -> has_session = false; session_version = 0; session_release = 0; end_host_session() }
  od
}

active proctype sites() {
end:
  do
  :: d_step { !(staged[0] & BIT(last_number)) -> staged[0] = staged[0] | BIT(last_number) }
  :: d_step { !(staged[1] & BIT(current)) -> staged[1] = staged[1] | BIT(current) }
  :: d_step { staged[1] -> staged[1] = 0 }
  od
}

#ifdef MUTATION_NO_STAGING_CHECK
#define CAN_ANNOUNCE(site, number) true
#else
#define CAN_ANNOUNCE(site, number) (staged[site] & BIT(number))
#endif

#ifdef MUTATION_NO_FLOOR
#define IS_ACCEPTED(number) true
#else
#define IS_ACCEPTED(number) (number >= host_floor)
#endif

#ifdef MUTATION_NO_CONFIRMATION
#define IS_DEPOSED_ANSWER_FRESH true
#else
#define IS_DEPOSED_ANSWER_FRESH false
#endif

inline resolve_current(site, number, is_fresh) {
  CAN_ANNOUNCE(site, number) && IS_ACCEPTED(number) ->
  assert(staged[site] & BIT(number));
  assert(number >= highest_resolved);
  assert(!is_fresh || number == current);
  host_floor = number;
  highest_resolved = number
}

inline open_release(number) {
  is_host_live && !used_release && number <= known_current && !((known_retired | abandoned) & BIT(number)) ->
  used_release = number;
  assert(!(retired & BIT(number)))
}

active proctype host() {
end:
  do
  :: d_step { resolve_current(0, current, true) }
  :: d_step { resolve_current(1, current, true) }
  :: d_step { has_leader_changed && (staged[1] & BIT(deposed_current)) && IS_ACCEPTED(deposed_current);
              resolve_current(1, deposed_current, IS_DEPOSED_ANSWER_FRESH) }
  :: d_step { open_release(1) }
  :: d_step { open_release(2) }
  :: d_step { used_release -> used_release = 0 }
  :: d_step {
       is_report_sent = true;
       report_version = known_version;
       report_release = used_release;
#ifndef MUTATION_NO_PROMISE
       abandoned = abandoned | (known_retiring & ~BIT(used_release))
#endif
     }
  /* The leader records the report. The answer comes later, if at all. */
  :: d_step { is_report_sent -> has_session = true; session_version = report_version; session_release = report_release }
  :: d_step {
       has_session && !is_host_live ->
       is_host_live = true;
       learn_channel_state();
#ifndef MUTATION_NO_INITIAL_PROMISE
       abandoned = retiring
#endif
     }
  /* Later answers, to reports or to resolutions. */
  :: d_step { is_host_live -> learn_channel_state() }
  /* A restart. The next session is a new one, so the old one no longer protects the host. */
  :: d_step {
       end_host_session();
       has_session = false;
       session_version = 0;
       session_release = 0;
#ifdef MUTATION_NO_FLOOR_FLUSH
       host_floor = 0
#endif
     }
  od
}
