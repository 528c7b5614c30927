# The documented Node.js configurations lost or repeated lines

**Found by** an independent tester (a model), on clients.

**How it showed.** pino-loki silently dropped lines above 2,000 a second. With winston-loki, one overlong line stored all later
lines again each minute, and at 800 KB/s one node restart ended delivery.

**Cause.** pino-loki keeps 10,000 lines for each batch by default. winston-loki adds any failed batch to the next, also after a
400, and never splits one.

**Fix.** The pino-loki example has no buffer limit. No option of winston-loki helps, so that remains open, and `docs/clients.md`
states the limits. It recommends a file and the Collector, or a pipe to `ringlog push`. For that pipe, an explicit
`--retry-timeout` also covers a node that is down when the command starts.

**Tests.** `TestPinoLokiDeliversABurst`, `TestNodeJSPipelineDeliversEachLineAcrossARestart`,
`TestExplicitRetryTimeoutCoversANodeThatIsDownAtTheStart`. `TestWinstonLokiStoresEachLineOnceAfterAnInvalidLine` is expected to
fail.

**Cost.** With `--retry-timeout`, a wrong URL fails only after that time.
