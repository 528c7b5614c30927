# Scripts of earlier testers no longer fitted the product

The scripts run real processes, and are kept outside the repository.

## D5: an import during a change of the retention is stored twice

`import_during_retention_change_is_stored_twice.py` pushes old lines while a stream retention grows from `24h` to `7d`, and resends each push. It needed a 204 for lines that the
shorter retention covers, and these now get 400. An independent tester (a model), who had not written that change, wrote the replacement under the same name.

| | Original | Replacement |
| --- | --- | --- |
| The line that the sweep removes | Pushed after the rule is set | Pushed before |
| A push that begins before the change has ended | Must get 204 | May get the 400 of a stream retention for all its entries, and is resent like the others |
| A later push | Must get 204 | Must get 204, and at least one is required |
| Counts as the bug | A repeated line | A repeated or a missing line |

On `b4d8a7ee`, the replacement showed the bug in 3 of 3 runs, with 70 to 460 lines stored twice. On `6b7e340c`, it showed it in 0 of 3. The control, which pauses the pushes during the change, passed on both.

## KB36a: a delayed cancellation undoes a repeated request

`delayed_cancellation_undoes_repeated_request.py` repeats a delete request after its cancellation. Since [that gets 409](../deletion/delayed-request-undoes-cancellation.md)
for an hour, the original's control fails by design. The replacement differs in one step: after a 409, it sends the repetition again with that response's `X-Ringlog-Settings-Version`.
Its fault, timing and verdict are unchanged.

The developer (a model) of that change wrote it, and found that its control passes and that it still shows the bug on `b4d8a7ee`. The independent tester above judged it as strict as the original.

## S7 and S11: expiries beside joined objects and a pause

`s7_compact_keeps_expired_lines.py` and `s11_paused_expiry_deletes_unexpired_lines.py` shorten a retention with `confirm=true`, which now gets 428 without `X-Ringlog-Settings-Version`.
In the replacements, the shared harness reads that version and sends it. The scripts are unchanged. Both show their bug on `7bdbd10`, and pass on `8d7f0d37`.

## C16: a long line cannot be queried

`long_line_cannot_be_queried.py` pushes a line of 30 MiB to nodes with 256 MiB, which now gets 400, since it is over 1/64 of that. So the line is refused, not served.
With the script's own variables, a line of 3 MiB at 256 MiB and one of 30 MiB at 2 GiB are returned. `7bdbd10` returns the first too, so that run proves no fix.
