# store3-2: full stores free no garbage while one of three is down

**Found by** an independent model-run test of the fixes of placement and space.

**Showed as** ENOSPC while two thirds of the stored bytes were garbage of another shard.

**Cause.** The fix of store-2 accepts two copies only while the stores fill up, and full stores cannot.

**Fix.** It also does from 95% on.

**Test.** `test_full_stores_free_garbage_while_one_of_three_is_down`.
