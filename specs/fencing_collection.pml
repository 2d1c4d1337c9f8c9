/* Fencing with garbage collection (I2, I3, I13): one gateway stores objects and commits them to one block, while its
 * messages are delayed or duplicated, it is fenced and attaches again, and a collector deletes what it finds dead.
 *
 * Invariants: the map never names a deleted object, and no commit applies under a fenced generation.
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define OBJECT_COUNT 3
#define MAX_GENERATION 3
#define NONE 255

/* The shard. */
byte shard_generation = 1, shard_watermark;
byte live_object = NONE, snapshot_object = NONE;

/* The gateway. An object's index is its sequence. */
byte gateway_generation = 1, next_object;
bool is_reserved[OBJECT_COUNT];

byte object_generation[OBJECT_COUNT];
bool is_stored[OBJECT_COUNT];
/* A commit stays deliverable for ever once it has been sent. */
bool is_commit_sent[OBJECT_COUNT];
/* The collector's verdict and the deletion are separate steps. */
bool is_marked_dead[OBJECT_COUNT];

#ifdef MUTATION_IGNORE_SNAPSHOT
#define IS_REFERENCED(object) (live_object == object)
#else
#define IS_REFERENCED(object) (live_object == object || snapshot_object == object)
#endif
#ifdef MUTATION_NO_GENERATION_CHECK
#define HAS_CURRENT_GENERATION(object) true
#else
#define HAS_CURRENT_GENERATION(object) (object_generation[object] == shard_generation)
#endif
#ifdef MUTATION_NO_WATERMARK_CHECK
#define IS_ABOVE_WATERMARK(object) true
#else
#define IS_ABOVE_WATERMARK(object) (object >= shard_watermark)
#endif
#define IS_SEALED(object) (object_generation[object] != shard_generation || object < shard_watermark)

active [OBJECT_COUNT] proctype object_life() {
  byte object = _pid;
  atomic { next_object == object ->
    next_object++; is_reserved[object] = true; object_generation[object] = gateway_generation
  }
  is_stored[object] = true;
end:
  do
  :: atomic { is_reserved[object] -> is_commit_sent[object] = true }
  /* A reply or a timeout. */
  :: atomic { is_reserved[object] -> is_reserved[object] = false }
  :: atomic { is_commit_sent[object] && HAS_CURRENT_GENERATION(object) && IS_ABOVE_WATERMARK(object) ->
       assert(object_generation[object] == shard_generation); live_object = object
     }
#ifdef MUTATION_COLLECT_UNREFERENCED
  :: atomic { !IS_REFERENCED(object) -> is_marked_dead[object] = true }
#else
  :: atomic { !IS_REFERENCED(object) && IS_SEALED(object) -> is_marked_dead[object] = true }
#endif
  :: atomic { is_marked_dead[object] -> is_stored[object] = false }
  /* The watermark passes an object that the gateway has finished with. */
  :: atomic { gateway_generation == shard_generation && shard_watermark == object &&
              (!is_reserved[object] || object_generation[object] != gateway_generation) ->
       shard_watermark++
     }
  od
}

active proctype shard() {
end:
  do
  :: atomic { shard_generation < MAX_GENERATION -> shard_generation++; shard_watermark = 0 }
  :: gateway_generation = shard_generation
  :: snapshot_object = live_object
  :: snapshot_object = NONE
  :: atomic {
       assert(live_object == NONE || is_stored[live_object]);
       assert(snapshot_object == NONE || is_stored[snapshot_object])
     }
  od
}
