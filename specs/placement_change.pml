/*
 * One placement group changes from the stores {0, 1, 2} in epoch 1 to {1, 2, 3} in epoch 2, while one object is put.
 * Objects do not interact, so one is enough. Any store may restart with an old topology, and one may lose its disk.
 * Every step may be delayed for ever, which covers crashes, pauses and lost messages.
 *
 *   spin -run placement_change.pml             passes
 *   spin -DSWITCH -run placement_change.pml    fails, for each of these switches:
 *
 *   MUTATION_NO_SEAL          a store acknowledges puts of an epoch that it has sealed
 *   MUTATION_NO_RECHECK       it checks the epoch before the write only
 *   MUTATION_NO_CONFIRMATION  a restarted store trusts the topology on its disk
 *   MUTATION_NO_CATCH_UP      a wiped store counts as a source at once
 *   MUTATION_NO_HANDOVER      a former member drops the object without asking who has it
 */

#define IS_PREVIOUS(store) (store < 3)
#define IS_CURRENT(store) (store > 0)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define BIT(store) (1 << (store))
#define PREVIOUS_STORES 7
#define CURRENT_STORES 14

byte catalog_epoch = 1;
bool is_finished;

byte known_epoch[4] = 1; /* 0 after a restart, until the catalog confirms one. */
byte holders;            /* The stores that have the object. */
byte writing;            /* The stores with the put in flight. */
byte acknowledgements;
byte incomplete;         /* The stores that have not caught up since a wipe. */
byte catch_up_sources;   /* The peers that the wiped store has pulled. */
byte sealed_sources[4];  /* The sealed and complete previous members that each store has pulled. */
byte filled;

bool has_wiped;
bool has_wiped_during_put;

#define IS_ACKNOWLEDGED (COUNT(acknowledgements) >= 2)
#define MUST_FILL(store) (IS_CURRENT(store) && known_epoch[store] == 2 && (filled & BIT(store)) == 0)
#define READABLE_STORES (is_finished -> CURRENT_STORES : 15)

#ifdef MUTATION_NO_SEAL
#define ACCEPTS_PUT(store) true
#else
#define ACCEPTS_PUT(store) (known_epoch[store] == 1)
#endif

#ifdef MUTATION_NO_RECHECK
#define ACKNOWLEDGES_PUT(store) true
#else
#define ACKNOWLEDGES_PUT(store) ACCEPTS_PUT(store)
#endif

#ifdef MUTATION_NO_CONFIRMATION
#define EPOCH_AFTER_RESTART 1
#else
#define EPOCH_AFTER_RESTART 0
#endif

#ifdef MUTATION_NO_HANDOVER
#define CAN_DROP true
#else
#define CAN_DROP (COUNT(holders & CURRENT_STORES) >= 2)
#endif

inline Restart() {
  known_epoch[self] = EPOCH_AFTER_RESTART;
  writing = writing & ~BIT(self);
  sealed_sources[self] = 0;
}

inline Pull(peer) {
  holders = holders | ((holders & BIT(peer)) != 0 -> BIT(self) : 0);
  catch_up_sources = catch_up_sources | (incomplete == BIT(self) -> BIT(peer) | BIT(self) : 0);
  if
  :: MUST_FILL(self) && known_epoch[peer] == 2 && (incomplete & BIT(peer)) == 0 ->
     sealed_sources[self] = sealed_sources[self] | BIT(peer)
  :: else
  fi
}

active [4] proctype Store() {
  byte self = _pid;
end:
  do
  :: d_step { known_epoch[self] = catalog_epoch }
  :: d_step { IS_PREVIOUS(self) -> Restart() }
  :: d_step { IS_PREVIOUS(self) && !IS_ACKNOWLEDGED && ACCEPTS_PUT(self) -> writing = writing | BIT(self) }
  :: d_step { (writing & BIT(self)) != 0 ->
       writing = writing & ~BIT(self);
       holders = holders | BIT(self);
       acknowledgements = acknowledgements | (ACKNOWLEDGES_PUT(self) -> BIT(self) : 0) }
  :: d_step { !is_finished -> Pull(0) }
  :: d_step { !is_finished -> Pull(1) }
  :: d_step { !is_finished -> Pull(2) }
  :: d_step { !has_wiped && !is_finished && self < 2 -> /* Stores 1 and 2 are symmetric. */
       has_wiped = true;
       has_wiped_during_put = !IS_ACKNOWLEDGED && (acknowledgements & BIT(self)) != 0;
       holders = holders & ~BIT(self);
       filled = filled & ~BIT(self);
#ifndef MUTATION_NO_CATCH_UP
       incomplete = BIT(self);
#endif
       Restart() }
  :: d_step { incomplete == BIT(self) && catch_up_sources == PREVIOUS_STORES -> incomplete = 0; catch_up_sources = 0 }
  :: d_step { COUNT(sealed_sources[self]) >= 2 -> filled = filled | BIT(self); sealed_sources[self] = 0 }
  :: d_step { self == 0 && is_finished && CAN_DROP -> holders = holders & ~BIT(0) }
  :: d_step { IS_CURRENT(self) && is_finished && (holders & BIT(0)) != 0 -> holders = holders | BIT(self) }
  od
}

active proctype Catalog() {
  catalog_epoch = 2;
end:
  /* The third member may be dead. */
  d_step { COUNT(filled) >= 2 ->
    is_finished = true;
    /* Forgetting what no longer matters keeps the state space small. */
    filled = CURRENT_STORES;
    incomplete = 0;
    catch_up_sources = 0;
    sealed_sources[1] = 0;
    sealed_sources[2] = 0;
    sealed_sources[3] = 0 }
}

active proctype Monitor() {
end:
  if
  /* An acknowledged object is never lost. */
  :: atomic { IS_ACKNOWLEDGED && holders == 0 -> assert(false) }
  /* Readers find it, unless it was acknowledged with a copy that was already gone: then the handover restores it. */
  :: atomic { IS_ACKNOWLEDGED && !has_wiped_during_put && (holders & READABLE_STORES) == 0 -> assert(false) }
  /* Without the loss of a disk, a change keeps two copies. */
  :: atomic { IS_ACKNOWLEDGED && !has_wiped && COUNT(holders & READABLE_STORES) < 2 -> assert(false) }
  fi
}
