# A signal dropped the last lines of a pipe

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** Ctrl-C or `systemctl stop` signals both processes of `app | ringlog push`. The command exited at once, without
its pending batch, and the application got EPIPE for the lines of its shutdown.

**Cause.** The first signal canceled the push.

**Fix.** After a signal, a pipe is pushed until it ends, for at most 30 s. The exit status stays 1, since a writer such as `cat`
was interrupted too.

**Tests.** `TestPushStoresTheRestOfAPipeAfterASignal` and `TestPipeThatStaysOpenEndsAfterTheDrainTimeout`.

**Cost.** A signal to `ringlog push` alone takes up to 30 s to end it, unless it is repeated.

**Faults of the first fix**, found by an independent tester (a model) of that change. After Ctrl-C, `cat FILE | ringlog push` stored the
line in which `cat` was killed; the end of the input after a signal now counts as a read error, which discards an unfinished line. With
`2>&1 | tee`, the notice of the drain ended the command by SIGPIPE, which it now ignores (`TestDrainSurvivesAClosedStandardError`).

A second tester saw the end of the input arrive before the signal in 22 of 80 runs, and complete lines that end in CR discarded. Only an
end within a line now counts as an error, and it waits 100 ms for the signal (`TestEndOfAPipeWithinALineWaitsForASignal`).

A third tester showed that an end after a CR then counted as the end of a line also in input whose lines end in LF, and that short input with
CR endings lost its complete lines. The reader of the pipe had judged by the last byte. Now the scanner, which knows the encoding and the line
ending, marks a last line without an ending, and only that line is omitted (the same test).
