# The simulator repeated a command under a new request id after a move

Seed 9 of the random fault test found a deleted snapshot again, after a change had shifted its timing. `SimulatedCluster::CallVolume` drew a new
request id for each shard that it tried, whereas a real command keeps its id. The attempt that the first shard had refused was thus another command,
and its replay applied once the volume had moved back. The id is now drawn once.
