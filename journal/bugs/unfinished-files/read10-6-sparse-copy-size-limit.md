# A sparse copy that `ulimit -f` cuts short in a hole has no mark (open)

- **Found by:** an independent model-run review of the fix of client9-3.
- **Symptom:** With SIGXFSZ ignored, `cp` or `dd conv=sparse` fails with EFBIG, and a publish accepts the partial file.
- **Cause:** The mount marks a file when a write ends at its caller's limit. After a hole the next write starts beyond the limit,
  and the kernel refuses it without a request.
- **Not fixed,** and no fix was tried in code. No FUSE request shows the failure. Root's mount could add SIGXFSZ to its signal
  trace, which would also have to attribute an ignored signal to one of the process's files.
- **Test:** the expected failure `test_sparse_copy_beyond_the_file_size_limit_marks_the_file`.
