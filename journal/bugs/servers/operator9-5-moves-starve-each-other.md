# operator9-5: a move to a lost cell blocked the other moves of its shard

**Found by** an independent model-run test of the operator's tools.

**Showed as** a cancellation, or a move to a healthy cell, that never ended while another volume of that shard was moving to a lost cell.

**Cause.** The source's leader had one task for all moves. An attempt at the lost target kept it for 11 s, and the same volume then
took it again.

**Fix.** Each volume has its own task. Only the copy is exclusive, and it begins once the target has answered. A move that waits for
another's copy can be cancelled.

**Test.** `test_moves_to_a_lost_cell_delay_no_cancellation_and_no_other_move`.
