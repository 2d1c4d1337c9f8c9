# spec-2: `transaction run` hid a volume that was mounted below its directory

**Found by** an independent model-run test.

**Showed as** an empty listing of that volume, and frames that were committed beneath its mount point.

**Cause.** A view is another tree of the kernel's, without the mounts below the original.

**Fix.** As for [spec-1](spec-1.md).

**Cost.** As there.

**Test.** As there.

**Rejected.** Binding the submounts onto the view would serve `run`, but its command could still enter the view by name.
