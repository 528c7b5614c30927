# `ringlog tail` exited instead of reconnecting

An independent tester (a model), on clients, found two ways in which one lost connection ended the command with status 1.

**Before the first position.** With `--delay 5s`, the earlier lines wait for 5 s, and no frame has a position until they are sent.
Without `--delay` the window is short, but it failed `TestTailRecoversEveryLineThatWasPushedWhileItWasDisconnected` in 3 of 40 runs.
The client had nothing to resume from. To open a new tail is no fix: of the lines pushed meanwhile, it would print only the newest
`limit`. The handshake now has the time at which the tail opened, and the client passes it as `opened_at`. The server then sends the earlier
entries that had arrived by that time, and every entry since. The client omits what it has printed.
Test: `TestTailRecoversFromADisconnectionBeforeItsFirstPosition`.

**Between two fragments of a message.** The WebSocket library takes an EOF before a continuation frame for the end of the message, and the
client treated the decoding error as final. A message that is a proper prefix of JSON is now an interruption. Any other decoding error
still ends the command, since a new connection would repeat it. Test: `TestTailReconnectsAfterATruncatedMessage`.

Cost: one response header and one optional parameter.
