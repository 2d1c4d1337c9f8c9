/* Collection of the objects that a clone or a composite snapshot shares with its source (I13). A file has one block.
 * The source is overwritten, compacted, released, cloned and purged. The clone is overwritten, cloned again and purged.
 * A shard deletes each object whose count is 0, and the stores delete all objects of a volume that the catalog has
 * forgotten. A clone counts only its own objects.
 *
 * Invariants: no map that can be read names a deleted object, and when all are purged no object is left.
 *
 * Each mutation symbol removes a safeguard, and must violate an assertion.
 */
#define VOLUME_COUNT 3
#define OBJECT_COUNT 5
#define NONE 0

/* Volume N + 1 is the clone of volume N. A PURGED one is still in the catalog. */
mtype = {ABSENT, ACTIVE, PURGED, FORGOTTEN};
mtype phase[VOLUME_COUNT + 1] = ABSENT;
byte live[VOLUME_COUNT], clone_base[VOLUME_COUNT];
/* Of volume 0: the snapshot from which a composite one is built, and the override of that. */
byte source, override;
bool is_building;

byte owner[OBJECT_COUNT + 1], count[OBJECT_COUNT + 1], last_object;
bool is_deleted[OBJECT_COUNT + 1];

#define IS_COUNTED(volume, object) (object != NONE && owner[object] == volume)
#define HAS_CLONE(volume) (phase[volume + 1] == ACTIVE || phase[volume + 1] == PURGED)

inline set_map(volume, map, object) {
  count[object] = count[object] + IS_COUNTED(volume, object);
#ifdef MUTATION_RELEASE_INHERITED_OBJECTS
  count[map] = count[map] - (map != NONE && count[map] > 0);
#else
  count[map] = count[map] - (IS_COUNTED(volume, map) && count[map] > 0);
#endif
  map = object
}
inline create_object(volume) { last_object++; owner[last_object] = volume }

active proctype shard() {
  byte index, object;
  atomic { phase[0] = ACTIVE; create_object(0); set_map(0, live[0], last_object) }
end:
  do
  :: atomic { index = (index + 1) % VOLUME_COUNT }
  /* A write, or a relocation, which may also rewrite the snapshots that are not frozen. */
  :: atomic { phase[index] == ACTIVE && last_object < OBJECT_COUNT ->
       create_object(index);
       if
#ifdef MUTATION_RELOCATE_CLONE_BASE
       :: clone_base[index] == live[index] -> set_map(index, clone_base[index], last_object)
#endif
       :: skip
       fi;
       set_map(index, live[index], last_object)
     }
  /* The clone's map is its cached or flattened copy of the inherited record. */
  :: atomic { phase[index] == ACTIVE && index + 1 < VOLUME_COUNT && phase[index + 1] == ABSENT ->
       if :: object = live[index] :: index == 0 && override != NONE -> object = override fi;
       set_map(index, clone_base[index], object); live[index + 1] = object; phase[index + 1] = ACTIVE; object = 0
     }
  :: atomic { phase[0] == ACTIVE && !is_building && override == NONE -> set_map(0, source, live[0]); is_building = true }
  :: atomic { is_building && override == NONE ->
#ifdef MUTATION_NO_REFERENCES_IN_OVERRIDES
       override = source
#else
       set_map(0, override, source)
#endif
     }
  :: atomic { is_building && override != NONE -> set_map(0, source, NONE); is_building = false }
  :: atomic { set_map(0, source, NONE); set_map(0, override, NONE); is_building = false }

  :: atomic { phase[index] == ACTIVE && (index > 0 || (!is_building && override == NONE)) ->
       phase[index] = PURGED; set_map(index, live[index], NONE);
#ifdef MUTATION_RELEASE_BASE_BEFORE_LAST_CLONE
       if :: index > 0 -> set_map(index - 1, clone_base[index - 1], NONE) :: else fi
#endif
     }
#ifdef MUTATION_FORGET_SOURCE_OF_CLONE
  :: atomic { phase[index] == PURGED ->
#else
  :: atomic { phase[index] == PURGED && !HAS_CLONE(index) ->
#endif
       phase[index] = FORGOTTEN;
       if :: index > 0 -> set_map(index - 1, clone_base[index - 1], NONE) :: else fi
     }
  :: atomic {
       for (object : 1 .. last_object) {
         is_deleted[object] = is_deleted[object] || count[object] == 0 || phase[owner[object]] == FORGOTTEN;
         assert(phase[0] != FORGOTTEN || HAS_CLONE(0) || HAS_CLONE(1) || count[object] == 0)
       }
       for (object : 0 .. VOLUME_COUNT - 1) { assert(!is_deleted[live[object]]) }
       assert(!is_deleted[override]); object = 0
     }
  od
}
