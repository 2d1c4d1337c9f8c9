# A command applied after it had failed

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** TCP retransmitted a timed-out grant after a revocation, and a purge after a new volume had taken the
  name.
- **Cause:** The first request of a link had no deadline, because the server's clock was unknown. A deletion named its
  volume only by name.
- **First fix:** A request with a request id waits for a sample of the server's clock. Its deadline errs early, and is at most
  2 s away, also through a relay. A deletion carries the volume id, and commands check the name again after their
  question. A killed command's request stays valid for those 2 s. So a leader refuses a request whose id precedes
  one that it has just admitted for the same client, channel, volume, snapshot or node, until only a running sender can
  have repeated it (`RequestOrder`). Ids follow their senders' clocks, and a new leader knows no earlier admission. So an
  administrator's request must also have been sent after the last admission and the election, which its deadline proves in
  the leader's own clock. The leader adds the age of a relay's hop in the same way.
- **Cost:** One round trip for the first such request of a link. Of two concurrent commands about one subject, the
  overtaken one takes 2.25 s longer.
- **What it left:** For a delegated command, or a delay inside a relay, the order needed equal clocks and one leader.
- **Second fix:** Commands are [conditional on a revision](../../revisions.md), which replaces the first fix except for the volume id.
- **Test:** `RevisionTest`, `DeletionNamesTheVolumeThatWasChecked`, `RequestDelayedBehindARelayDoesNotFollowALaterCommand`,
  `test_grant_of_a_killed_command_does_not_follow_a_revocation` and its variant with a fast clock.
