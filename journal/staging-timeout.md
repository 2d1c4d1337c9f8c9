# A bounded wait for staged payload

This design is not in the product. Commit `504c274` has its code, and the next commit reverts it. It has not been compiled.

A first release of 100 TB would stage for four days. In this draft, a site records a release as staged after
`site.staging_timeout` (10 minutes), and a background job copies the pending objects. The job yields to new releases, and
reports its progress in the existing `StagingProgress`, so no format changes.

The draft has never been compiled or run. It does not copy first what hosts use, and each later publish waits for the whole
timeout while a backlog remains.
