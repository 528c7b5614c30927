# The probe of a port leaked its listener to a child process

**Found by** a developer (a model), in CI: a test cluster failed with "address already in use" just after its ports had been probed.

**Cause.** The probe listened and closed, under `syscall.ForkLock`. Before its first `StartProcess`, package `os` clones the process once to check for pidfd, and takes no
lock for that. The clone holds a copy of each open listener until it exits. Six goroutines that probed in a loop failed 0 of 920,000 probes without children, up to 550 of
9,900 when the first child started among them, and 0 of 450,000 when one child had run before.

**Fix.** The probe binds with `SO_REUSEADDR`, and does not listen. On Linux a copy of that socket blocks no listener. The retries of a70f1444 are deleted.

**Test.** `TestSocketOfAPortCheckDoesNotBlockAListener`.
