/* A Raft group of three members and its witnesses (I15, journal/old-disks.md). One member may return with an old disk:
 * any prefix of its log, and any term since that prefix. A commit and an election each need all voters, or a majority
 * of the voters and a majority of the witnesses. A call and its response are one step, but the caller keeps the result
 * for as long as it likes, so a paused leader or candidate acts on responses from before the rollback.
 *
 * There are three scenarios: three witnesses, of which one may return empty; a change from one list of witnesses to
 * another, each of which stands for its majority; and the removal of a voter.
 *
 * Invariants: no committed entry is replaced, a term has one leader, and a confirmed read sees every commit.
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */

#define EMPTY_WITNESS 0
#define WITNESS_CHANGE 1
#define VOTER_REMOVAL 2
byte scenario;

/* The first entry of a log changes the configuration, as the scenario says. The second entry of a witness change ends
 * the joint configuration. All other entries are commands. */
#define MAX_LENGTH 2
#define MAX_TERM (scenario == EMPTY_WITNESS -> 2 : 3)
#define WITNESS_COUNT (scenario == EMPTY_WITNESS -> 3 : (scenario == WITNESS_CHANGE -> 2 : 1))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* A log is a number in base 4. An entry's digit is its term, and the first entry has the lowest digit. */
#define GET_LENGTH(entries) (entries >= 4 -> 2 : (entries > 0 -> 1 : 0))
#define GET_PREFIX(entries, length) (entries & ((1 << (2 * (length))) - 1))
#define GET_LAST_TERM(entries) (entries >= 4 -> entries / 4 : entries)
#define GET_POSITION(entries) (4 * GET_LAST_TERM(entries) + GET_LENGTH(entries))
#define STARTS_WITH(entries, prefix) (GET_PREFIX(entries, GET_LENGTH(prefix)) == prefix)
#define HAS_BIT(mask, index) ((mask >> index) & 1)
#define COUNT_BITS(mask) (((mask) & 1) + (((mask) >> 1) & 1) + (((mask) >> 2) & 1))

/* A member votes only when a request raises its term, so it needs no record of its vote. */
byte term[3] = 1, log_entries[3], role[3];
/* The members and the witnesses that have voted for a candidate, or acknowledged a leader's last entry. */
byte member_mask[3], witness_mask[3];
/* Whether a leader knows that its last entry is committed. */
bool is_log_committed[3];

byte witness_term[3], witness_position[3];
bool is_witness_emptied;

/* The member that has been rolled back and has not recovered; 3 before that, and 4 afterwards. */
byte recovering_member = 3;

byte committed_entries, terms_with_leader = 2;

/* The configuration is that of the member's own log. */
#define GET_VOTERS(member) (scenario == VOTER_REMOVAL && log_entries[member] > 0 -> 3 : 7)
#define HAS_MAJORITY(member) (COUNT_BITS(member_mask[member] & GET_VOTERS(member)) >= 2)

/* Only a member that has the command after the removal knows that the removal is committed. */
#if defined(MUTATION_MAJORITY_NEEDS_NO_WITNESS)
#define IS_UNANIMOUS(member) true
#elif defined(MUTATION_REMOVAL_NEEDS_NO_WITNESS)
#define IS_UNANIMOUS(member) ((member_mask[member] & GET_VOTERS(member)) == GET_VOTERS(member))
#else
#define IS_UNANIMOUS(member) ((member_mask[member] & GET_VOTERS(member)) == GET_VOTERS(member) && \
                              !(scenario == VOTER_REMOVAL && GET_LENGTH(log_entries[member]) == 1))
#endif

#ifdef MUTATION_NO_JOINT_MAJORITIES
#define JOINT_WITNESSES 2
#else
#define JOINT_WITNESSES 3
#endif
#define GET_CHANGING_WITNESSES(entries) (entries >= 4 -> 2 : (entries > 0 -> JOINT_WITNESSES : 1))
#define IS_WITNESS_QUORUM(mask, entries) \
  (scenario == EMPTY_WITNESS -> COUNT_BITS(mask) >= 2 : \
   (scenario == VOTER_REMOVAL -> mask == 1 : \
    (mask & GET_CHANGING_WITNESSES(entries)) == GET_CHANGING_WITNESSES(entries)))
#define HAS_QUORUM(member) \
  (HAS_MAJORITY(member) && (IS_UNANIMOUS(member) || IS_WITNESS_QUORUM(witness_mask[member], log_entries[member])))

#ifdef MUTATION_EMPTY_WITNESS_COUNTS
#define IS_WITNESS(index) (index < WITNESS_COUNT)
#else
#define IS_WITNESS(index) (index < WITNESS_COUNT && !(index == 0 && is_witness_emptied))
#endif

#define HAS_OWN_ENTRY(member) (GET_LAST_TERM(log_entries[member]) == term[member])

inline set_role(member, new_role) {
  role[member] = new_role;
  member_mask[member] = (new_role == FOLLOWER -> 0 : 1 << member);
  witness_mask[member] = 0;
  is_log_committed[member] = false
}

#define adopt_term(member, new_term) \
  if \
  :: new_term > term[member] -> term[member] = new_term; set_role(member, FOLLOWER) \
  :: else \
  fi

/* The steps of member `self` towards the peer `other`, and towards the witness `other`. */
inline call(self, other) {
  if
  :: d_step { role[self] == CANDIDATE && other != recovering_member && term[other] < term[self] ->
       adopt_term(other, term[self]);
       member_mask[self] = member_mask[self] |
                           ((GET_POSITION(log_entries[self]) >= GET_POSITION(log_entries[other])) << other)
     }
  :: d_step { role[self] == LEADER && other != self && other != recovering_member && term[other] <= term[self] &&
              HAS_OWN_ENTRY(self) && HAS_BIT(GET_VOTERS(self), other) ->
       term[other] = term[self];
       set_role(other, FOLLOWER);
       log_entries[other] = log_entries[self];
       member_mask[self] = member_mask[self] | (1 << other)
     }
  /* A read round. It needs no witness. */
  :: d_step { role[self] == LEADER && is_log_committed[self] && other != self && other != recovering_member &&
              term[other] == term[self] && HAS_BIT(GET_VOTERS(self), other) ->
       assert(STARTS_WITH(log_entries[self], committed_entries))
     }
  :: d_step { role[self] == CANDIDATE && HAS_MAJORITY(self) && IS_WITNESS(other) &&
#ifdef MUTATION_WITNESS_VOTES_TWICE
              witness_term[other] <= term[self] ->
#else
              witness_term[other] < term[self] ->
#endif
       witness_term[other] = term[self];
#ifdef MUTATION_VOTE_IGNORES_POSITION
       witness_mask[self] = witness_mask[self] | (1 << other)
#else
       witness_mask[self] = witness_mask[self] | ((GET_POSITION(log_entries[self]) >= witness_position[other]) << other)
#endif
     }
  :: d_step { role[self] == LEADER && HAS_OWN_ENTRY(self) && !is_log_committed[self] && IS_WITNESS(other) &&
#ifndef MUTATION_WITNESS_ACCEPTS_LOWER_TERM
              witness_term[other] <= term[self] &&
#endif
              HAS_MAJORITY(self) ->
       witness_term[other] = (term[self] > witness_term[other] -> term[self] : witness_term[other]);
       witness_position[other] = (GET_POSITION(log_entries[self]) > witness_position[other] ->
                                  GET_POSITION(log_entries[self]) : witness_position[other]);
       witness_mask[self] = witness_mask[self] | (1 << other)
     }
  fi
}

/* Reads the terms of the witnesses in `mask`, with the configuration of the longer log among the member's and the
 * peer's. */
#define GET_NEWER_LOG(self, peer) \
  (GET_POSITION(log_entries[peer]) > GET_POSITION(log_entries[self]) -> log_entries[peer] : log_entries[self])
#define CAN_READ(mask, index) (!HAS_BIT(mask, index) || IS_WITNESS(index))
#define READ_TERM(mask, index) (HAS_BIT(mask, index) -> witness_term[index] : 0)
inline recover_with_witnesses(self, peer, mask) {
  d_step { recovering_member == self && CAN_READ(mask, 0) && CAN_READ(mask, 1) && CAN_READ(mask, 2) &&
           IS_WITNESS_QUORUM(mask, GET_NEWER_LOG(self, peer)) ->
    adopt_term(self, term[peer]);
#ifndef MUTATION_RECOVERY_IGNORES_WITNESS_TERM
    adopt_term(self, READ_TERM(mask, 0));
    adopt_term(self, READ_TERM(mask, 1));
    adopt_term(self, READ_TERM(mask, 2));
#endif
    recovering_member = 4
  }
}

inline recover_with_peer(self, peer) {
  if
  :: recover_with_witnesses(self, peer, 1)
  :: recover_with_witnesses(self, peer, 2)
  :: recover_with_witnesses(self, peer, 3)
  :: recover_with_witnesses(self, peer, 5)
  :: recover_with_witnesses(self, peer, 6)
  fi
}

inline roll_back(self, length, old_term) {
  d_step { recovering_member == 3 && length <= GET_LENGTH(log_entries[self]) && old_term <= term[self] &&
           old_term >= GET_LAST_TERM(GET_PREFIX(log_entries[self], length)) ->
    recovering_member = self;
    log_entries[self] = GET_PREFIX(log_entries[self], length);
    term[self] = old_term;
    set_role(self, FOLLOWER)
  }
}

inline roll_back_log(self, length) {
  if
  :: roll_back(self, length, 1)
  :: roll_back(self, length, 2)
  :: roll_back(self, length, 3)
  fi
}

/* A change of the configuration waits for the commit of the previous one, in the leader's own term. */
#define MAY_APPEND(member) (scenario == EMPTY_WITNESS || log_entries[member] == 0 || is_log_committed[member])

inline run_step(self, first_peer, second_peer) {
  if
  :: call(self, 0)
  :: call(self, 1)
  :: call(self, 2)
  :: d_step { self != recovering_member && term[self] < MAX_TERM && HAS_BIT(GET_VOTERS(self), self) ->
       term[self]++; set_role(self, CANDIDATE)
     }
  :: d_step { role[self] == CANDIDATE && HAS_QUORUM(self) ->
       assert(!HAS_BIT(terms_with_leader, term[self]));
       terms_with_leader = terms_with_leader | (1 << term[self]);
       set_role(self, LEADER)
     }
  :: d_step { role[self] == LEADER && GET_LENGTH(log_entries[self]) < MAX_LENGTH && MAY_APPEND(self) &&
              (scenario != VOTER_REMOVAL || self != 2) ->
       log_entries[self] = log_entries[self] + (term[self] << (2 * GET_LENGTH(log_entries[self])));
       set_role(self, LEADER)
     }
  :: d_step { role[self] == LEADER && HAS_OWN_ENTRY(self) && !is_log_committed[self] && HAS_QUORUM(self) ->
       assert(STARTS_WITH(log_entries[self], committed_entries) || STARTS_WITH(committed_entries, log_entries[self]));
       committed_entries = (log_entries[self] > committed_entries -> log_entries[self] : committed_entries);
       is_log_committed[self] = true;
       witness_mask[self] = 0
     }
  :: roll_back_log(self, 0)
  :: roll_back_log(self, 1)
  :: roll_back_log(self, 2)
  :: d_step { recovering_member == self ->
       adopt_term(self, term[first_peer]); adopt_term(self, term[second_peer]); recovering_member = 4
     }
  :: recover_with_peer(self, first_peer)
  :: recover_with_peer(self, second_peer)
  fi
}

active proctype group() {
  atomic {
    select(scenario : EMPTY_WITNESS .. VOTER_REMOVAL);
    witness_term[0] = 1; witness_term[1] = 1; witness_term[2] = 1;
    set_role(0, LEADER)
  }
end:
  do
  :: run_step(0, 1, 2)
  :: run_step(1, 0, 2)
  :: run_step(2, 0, 1)
  :: d_step { scenario == EMPTY_WITNESS && !is_witness_emptied ->
       is_witness_emptied = true; witness_term[0] = 0; witness_position[0] = 0
     }
  od
}
