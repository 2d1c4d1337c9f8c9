# A command applied after it had failed

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** TCP retransmitted a timed-out grant after a revocation, and a purge after a new volume had taken the
  name.
- **Cause:** The first request of a link had no deadline, because the server's clock was unknown. A deletion named its
  volume only by name.
- **Fix:** A request with a request id waits for a sample of the server's clock. Its deadline errs early, and is at most
  2 s away, also through a relay. A deletion carries the volume id, and commands check the name again after their
  question. Two windows remain: 2 s after a command is killed, and a request that a server has accepted in time but that
  still waits there, in a gateway for up to 8 s.
- **Cost:** One round trip for the first such request of a link.
- **Test:** `StrictDeadlineTest`, `DeletionNamesTheVolumeThatWasChecked`. The random fault test again requires empty
  stores after one deletion.
- **Expected failure:** `test_grant_of_a_killed_command_does_not_follow_a_revocation` shows the first window. It is a
  race, and needs `nft`. The second window has no test.
