/* Collection of the objects that a branch shares with its volume (I13, I14, I21). A file has one chunk of two blocks. A
 * transaction overwrites blocks or removes the file, and commits in several steps or aborts, while others overwrite,
 * compaction relocates, a host opens the file and reports, and the collector deletes each object whose count is 0.
 * fencing_collection.pml covers the time before an object's first reference.
 *
 * Invariants: no map that can be read names a deleted object, no open file is freed, and no reference is leaked.
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define OBJECT_COUNT 6
#define NONE 0

mtype = {IDLE, OPEN, CLAIMING, MERGED, ENDED};
mtype phase = IDLE;

byte count[OBJECT_COUNT + 1], last_object = 2;
bool is_deleted[OBJECT_COUNT + 1];
/* The object of each block. `inherited` is the branch's cached copy of `base`, and `visible` the merge's snapshot. */
typedef Chunk { byte at[2] };
Chunk live, base, inherited, own, visible;
bool has_live_change, removes_file, is_unlinked, is_freed;

/* A report says that the host no longer uses what was unlinked up to its version. */
byte version = 1, unlink_version, merge_begin, merge_end, reported_version;
bool is_open;

inline set_block(map, block, object) {
  count[object] = count[object] + (object != NONE);
  count[map.at[block]] = count[map.at[block]] - (map.at[block] != NONE && count[map.at[block]] > 0);
  map.at[block] = object
}
inline copy_map(map, source) { set_block(map, 0, source.at[0]); set_block(map, 1, source.at[1]) }
inline clear_map(map) { set_block(map, 0, NONE); set_block(map, 1, NONE) }
inline check_map(map) { assert(!is_deleted[map.at[0]] && !is_deleted[map.at[1]]) }
inline choose_block() { if :: block = 0 :: block = 1 fi }
inline end_branch() { clear_map(base); inherited.at[0] = NONE; inherited.at[1] = NONE; phase = ENDED }

#define IS_CLAIMED (phase == CLAIMING || phase == MERGED)
#define IS_VISIBLE (!is_unlinked || phase == MERGED)
#ifdef MUTATION_TRUST_REPORT_DURING_MERGE
#define IS_REPORTED (reported_version >= unlink_version)
#else
#define IS_REPORTED (reported_version >= unlink_version && (reported_version <= merge_begin || reported_version >= merge_end))
#endif

active proctype shard() {
  byte block, object;
  atomic { set_block(live, 0, 1); set_block(live, 1, 2) }
end:
  do
  :: atomic { phase == IDLE -> copy_map(base, live); inherited.at[0] = base.at[0]; inherited.at[1] = base.at[1]; phase = OPEN }
  /* A write in the branch first copies the chunk up. */
  :: atomic { phase == OPEN && last_object < OBJECT_COUNT ->
       if
#ifdef MUTATION_NO_REFERENCES_AT_COPY_UP
       :: own.at[0] == NONE -> own.at[0] = inherited.at[0]; own.at[1] = inherited.at[1]
#else
       :: own.at[0] == NONE -> copy_map(own, inherited)
#endif
       :: else
       fi;
       choose_block(); last_object++; set_block(own, block, last_object); block = 0
     }
  :: atomic { phase == OPEN -> removes_file = true }
  :: atomic { phase == OPEN -> end_branch() }
  :: atomic { phase == OPEN && !has_live_change -> copy_map(visible, live); merge_begin = version; phase = CLAIMING }
  :: atomic { phase == CLAIMING ->
       version++;
       if
       :: removes_file -> is_unlinked = true; unlink_version = version
#ifdef MUTATION_NO_REFERENCES_AT_MERGE
       :: !removes_file && own.at[0] != NONE -> clear_map(live); live.at[0] = own.at[0]; live.at[1] = own.at[1]
#else
       :: !removes_file && own.at[0] != NONE -> copy_map(live, own)
#endif
       :: else
       fi;
       phase = MERGED
     }
  :: atomic { phase == MERGED -> version++; merge_end = version; clear_map(visible); end_branch() }
  :: atomic { phase == ENDED -> clear_map(own) }

  /* Another's write, or a relocation, which is no change. */
  :: atomic { !IS_CLAIMED && !is_freed && last_object < OBJECT_COUNT ->
       choose_block(); last_object++;
       if
       :: phase == OPEN -> has_live_change = true
#ifdef MUTATION_RELOCATE_BASE
       :: base.at[block] == live.at[block] -> set_block(base, block, last_object)
#endif
       :: skip
       fi;
       set_block(live, block, last_object); block = 0
     }

  :: atomic { IS_VISIBLE -> is_open = true }
  :: is_open = false
  :: atomic { !is_open -> reported_version = version }
  :: atomic { is_unlinked && !IS_CLAIMED && IS_REPORTED -> assert(!is_open); is_freed = true; clear_map(live) }
  :: atomic {
       for (object : 1 .. last_object) { is_deleted[object] = is_deleted[object] || count[object] == 0 }
       object = 0;
       check_map(live); check_map(visible); check_map(own);
       if :: own.at[0] == NONE -> check_map(inherited) :: else fi
     }
  :: atomic { phase == ENDED && own.at[0] == NONE ->
       for (object : 1 .. last_object) { assert(count[object] == (live.at[0] == object) + (live.at[1] == object)) }
       object = 0
     }
  od
}
