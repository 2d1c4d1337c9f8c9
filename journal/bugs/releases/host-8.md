# host-8: a killed inner job continued on the outer job's release

**Found by** an independent model-run test.

**Showed as** release 2 and then 1 in one task, after both supervisors of a nested job without a namespace were killed.

**Cause.** The outer job adopts the survivors, and the tag names only the mount.

**Fix.** Another release inside a job needs a namespace, as the manual said. On a host with private mounts the inner job gets one. With
`--no-namespace` it is refused. See [membership](../../pinned-namespaces.md#who-belongs-to-a-job).

**Cost.** That inner job sees no later mount.

**Test.** `test_job_without_a_namespace_contains_another_release_only_in_one`.

That refusal ends the script `killed_inner_job_continues_on_outer_release.sh` in its set-up.
