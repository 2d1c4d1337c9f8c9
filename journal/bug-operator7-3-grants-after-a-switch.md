# operator7-3: a switch restored a revoked right, and lost a publisher's grant

**Found by** an independent model-run test of the operator's tools.

**Showed as** a write grant that returned beside a read pattern, and a refused grant for a publisher that could not read one
volume of its channel.

**Cause.** A grant cannot be revoked while a pattern covers its target, and a new `--publish` grant needs read access to the
whole current release.

**Fix.** The obsolete grant gets the rights of the source's pattern. Such a publisher's grant comes before the publish, and
repeating it is accepted. It is still refused if the channel already has such a release in this cluster, but not the grant.

**Test.** `test_revoked_write_grant_does_not_return_beside_a_pattern` and
`test_publisher_that_cannot_read_a_volume_keeps_its_channel`.

**Open.** That refusal is the expected failure `test_publisher_that_cannot_read_a_volume_gets_its_channel_in_the_former_source`. It is a clear
error of one recovery command. No fix has been attempted.
