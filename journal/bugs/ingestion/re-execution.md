# The re-execution for timer slack changed more than the slack

`serve` executed the result of `os.Executable` again. Real processes showed two side effects:

- If that failed, as for a deleted binary, the node ran with a soft limit of 1,024 open files instead of 19,999. Go's `Exec`
  restores the original limit before the system call, and does not raise it again.
- Started through a symbolic link `ringlog` to `ringlog-1.2`, the process took the name of the target, so `pgrep -x ringlog` would miss it.

The process now executes the path by which it was started, and only if that is still the running file; otherwise it runs without
the slack. After a failure it restores the limit. `/proc/self/exe` would always be the right file, but would name the process `exe`.
