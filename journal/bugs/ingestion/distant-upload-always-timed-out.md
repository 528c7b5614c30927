# A large HTTP/2 push over a distant link always timed out

**Found by** an independent tester (a model), on clients.

**How it showed.** With a round trip of 250 ms, each attempt to push 20 MB got 503 after 60 s.

**Cause.** A stream's window is 64 KiB, and a body had one minute whatever its progress.

**Fix.** A push earns a second for each 64 KiB that arrives while no upload waits for memory. The window is unchanged: net/http buffers it
for each stream outside the memory budget, so with 1 MiB, 700 waiting uploads would take 700 MiB.

**Test.** `TestUploadOutlastsTheBodyTimeoutWhileItMakesProgress` in `internal/api`.

**Cost.** A slow upload can hold its memory for up to 12 minutes while nobody needs it. An HTTP/2 push is still limited to 64 KiB for each round trip.
