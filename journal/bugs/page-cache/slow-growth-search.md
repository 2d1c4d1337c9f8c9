# slow-growth-search: the growth of a spliced file searches all processes (open)

`WaitForPreemptedFileUsers` reads `/proc` for every process: 139 ms with 1,500. Skipping idle ones halved that, and was reverted because
it infers from a CPU clock that a process has not run. [The page cache's entry](../../page-cache.md) has the options.

The expected failure is `test_growth_of_a_spliced_file_inspects_no_unrelated_processes`.
