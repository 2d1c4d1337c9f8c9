# operator7-3: a switch restored a revoked right, and lost a publisher's grant

**Found by** an independent model-run test of the operator's tools.

**Showed as** a write grant that returned beside a read pattern, and a refused grant for a publisher that could not read one
volume of its channel.

**Cause.** A grant cannot be revoked while a pattern covers its target, and a new `--publish` grant needs read access to the
whole current release.

**Fix.** The obsolete grant gets the rights of the source's pattern. Such a publisher's grant comes before the publish, and
repeating it is accepted. If this cluster has the channel already, the printed grant has `--force`, which skips
that check. The catalog still checks each publish.

**Test.** `test_revoked_write_grant_does_not_return_beside_a_pattern`,
`test_publisher_that_cannot_read_a_volume_gets_its_channel_in_the_former_source` and
`test_publisher_that_cannot_read_a_volume_keeps_its_channel`.
