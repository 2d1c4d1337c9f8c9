/*
 * A group with 2 data and 2 parity fragments changes from the stores {0, 1, 2, 3} in epoch 1 to {4, 1, 2, 3} in
 * epoch 2, while one object is put. One store may lose its disk at any time. Store 4 may still have fragment 1 from an
 * earlier membership. placement_change.pml checks the seal in more detail, so here a store's write is one step.
 *
 *   spin -run coded_placement_change.pml             passes
 *   spin -DSWITCH -run coded_placement_change.pml    fails, for each of these switches:
 *
 *   MUTATION_QUORUM_OF_K  a put succeeds with k fragments
 *   MUTATION_NO_INDEX     a store takes a fragment with another index for its own
 *   MUTATION_NO_VERDICT   a pull passes over an object with fewer than k fragments without the shard's word
 *   MUTATION_NO_CATCH_UP  a wiped store counts as a source at once
 *   MUTATION_NO_HANDOVER  the former member drops its fragment without asking who has theirs
 */

#define K 2
#define BIT(store) (1 << (store))
#define HAS(mask, store) (((mask) & BIT(store)) != 0)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
/* Stores 0 and 4 have the same fragment. */
#define COUNT_FRAGMENTS(mask) COUNT(((mask) | (mask) >> 4) & 15)
#define PREVIOUS_STORES 15
#define CURRENT_STORES 30

bool is_changing;
bool is_finished;
bool has_two_dead_members; /* The change has finished with only k members filled. */

byte sealed;            /* The stores that acknowledge no put of epoch 1. */
byte holders;           /* The stores that have the fragment with their own index. */
bool has_stale_fragment;
byte acknowledgements;
byte incomplete;        /* The store that has not caught up since its wipe. */
byte catch_up_sources;  /* The peers that it has pulled. */
byte sealed_sources[5]; /* The sealed and complete previous members that each store has pulled. */
byte filled;

bool has_wiped;
bool has_wiped_during_put;

#ifdef MUTATION_QUORUM_OF_K
#define IS_ACKNOWLEDGED (COUNT(acknowledgements) >= K)
#else
#define IS_ACKNOWLEDGED (COUNT(acknowledgements) >= K + 1)
#endif

#ifdef MUTATION_NO_INDEX
#define CLAIMED_HOLDERS (holders | (has_stale_fragment -> BIT(4) : 0))
#else
#define CLAIMED_HOLDERS holders
#endif

/* The shard calls an object referenced only after its put has succeeded. */
#ifdef MUTATION_NO_VERDICT
#define CAN_PASS_OVER true
#else
#define CAN_PASS_OVER IS_ACKNOWLEDGED
#endif

#ifdef MUTATION_NO_HANDOVER
#define CAN_DROP true
#else
#define CAN_DROP ((CLAIMED_HOLDERS & CURRENT_STORES) == CURRENT_STORES)
#endif

#define READABLE_HOLDERS (holders & (is_finished -> CURRENT_STORES : 31))
#define NEEDS(peer) (HAS(holders, peer) && !HAS(CLAIMED_HOLDERS, self))
#define CAN_RESTORE (COUNT_FRAGMENTS(holders) >= K || (self == 4 && HAS(holders, 0)))
#define CAN_PULL(peer) (!is_finished && (self < 4 || HAS(sealed, 4)) && (!NEEDS(peer) || CAN_RESTORE || CAN_PASS_OVER))

inline Pull(peer) {
  holders = holders | (NEEDS(peer) && CAN_RESTORE -> BIT(self) : 0);
  catch_up_sources = catch_up_sources | (incomplete == BIT(self) -> BIT(peer) | BIT(self) : 0);
  if
  :: catch_up_sources == PREVIOUS_STORES -> incomplete = 0; catch_up_sources = 0
  :: else
  fi;
  if
  :: self > 0 && HAS(sealed, self) && !HAS(filled, self) && HAS(sealed, peer) && !HAS(incomplete, peer) ->
     sealed_sources[self] = sealed_sources[self] | BIT(peer)
  :: else
  fi;
  if
  :: COUNT(sealed_sources[self]) >= 2 -> filled = filled | BIT(self); sealed_sources[self] = 0
  :: else
  fi
}

active [5] proctype Store() {
  byte self = _pid;
end:
  do
  :: d_step { is_changing -> sealed = sealed | BIT(self) }
  :: d_step { self < 4 && !HAS(sealed, self) && !IS_ACKNOWLEDGED ->
       holders = holders | BIT(self);
       acknowledgements = acknowledgements | BIT(self) }
  :: d_step { self == 4 && !is_changing && IS_ACKNOWLEDGED && HAS(holders, 1) -> has_stale_fragment = true }
  :: d_step { CAN_PULL(0) -> Pull(0) }
  :: d_step { CAN_PULL(1) -> Pull(1) }
  :: d_step { CAN_PULL(2) -> Pull(2) }
  :: d_step { CAN_PULL(3) -> Pull(3) }
  :: d_step { !has_wiped && self < 2 -> /* Stores 1, 2 and 3 are symmetric. */
       has_wiped = true;
       has_wiped_during_put = !IS_ACKNOWLEDGED && HAS(acknowledgements, self);
       holders = holders & ~BIT(self);
       filled = filled & ~BIT(self);
#ifndef MUTATION_NO_CATCH_UP
       incomplete = BIT(self);
#endif
       sealed_sources[self] = 0 }
  :: d_step { self == 0 && is_finished && CAN_DROP -> holders = holders & ~BIT(0) }
  /* After the change, anti-entropy and the former member's handover restore what is missing. */
  :: d_step { self > 0 && is_finished && !HAS(CLAIMED_HOLDERS, self) && CAN_RESTORE -> holders = holders | BIT(self) }
  od
}

active proctype Catalog() {
  is_changing = true;
end:
  /* The other members may be dead. */
  d_step { COUNT(filled) >= K ->
    is_finished = true;
    has_two_dead_members = COUNT(filled) == K;
    /* Forgetting what no longer matters keeps the state space small. */
    filled = CURRENT_STORES;
    incomplete = 0;
    catch_up_sources = 0;
    sealed_sources[1] = 0;
    sealed_sources[2] = 0;
    sealed_sources[3] = 0;
    sealed_sources[4] = 0 }
}

active proctype Monitor() {
end:
  if
  /* An acknowledged object is never lost. */
  :: atomic { IS_ACKNOWLEDGED && COUNT_FRAGMENTS(holders) < K -> assert(false) }
  /* Readers find it, unless it was acknowledged with a fragment that was already gone: then the handover restores it. */
  :: atomic { IS_ACKNOWLEDGED && !has_wiped_during_put && !(has_wiped && has_two_dead_members) &&
              COUNT_FRAGMENTS(READABLE_HOLDERS) < K -> assert(false) }
  /* Without the loss of a disk or of two members, a change keeps k + 1 fragments. */
  :: atomic { IS_ACKNOWLEDGED && !has_wiped && !has_two_dead_members &&
              COUNT_FRAGMENTS(READABLE_HOLDERS) <= K -> assert(false) }
  fi
}
