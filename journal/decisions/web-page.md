# Web page

The page shows text that tenants' programs wrote, runs queries from shared URLs, and must need no build step.

## Text stays text

All elements come from one function that appends strings as text nodes. A convention can be broken by one later edit, so
the Content-Security-Policy also requires Trusted Types: `innerHTML` then throws. The cost is one policy, for the URL of
the worker below.

## Highlights

The server returns lines without match positions, so the page evaluates the filters again. The server's regular
expressions run in linear time, but JavaScript's backtrack: `(a+)+$` takes time exponential in the line length.

| Option | Verdict |
| --- | --- |
| Match on the main thread | A shared URL could freeze the tab |
| Skip expressions with repeated groups | Not built: `.*a.*b.*c` is still polynomial in the line length |
| Return positions from the server | Not built: it changes the Loki response format for one client |
| Match in a worker, terminated at the next search | Chosen. A slow expression costs only its highlights |

## Exact histogram

A range function covers `(t - step, t]`, and a log query `[start, end)`. Bars aligned to round times would count lines
outside the range. The bars therefore divide the range exactly, and each is evaluated one nanosecond before its end. The
legend's totals then equal the number of lines that Load more reaches.

## Wrong guesses

- The ring diagram first placed partitions by token in a 32-bit space. Tokens are 0, 1, 2 and so on, so one partition
  filled the circle. The test counted arcs and passed; only a screenshot showed it. Sectors are now equal, and the test
  checks their angles.
- One row per line, cut with an ellipsis, is denser, but hides a match beyond the first 100 characters. Lines now wrap
  to four rows.
- A click was taken for the end of a text selection whenever text was selected. A click on selected text keeps the selection until
  after the event, so such a row did not open. The selection must now have changed since the button was pressed.

## Fields of a line

`JSON.parse` rounds long IDs, and a second logfmt parser would differ from the server's in names such as `app_extracted`. An opened row
therefore asks the server for its own nanosecond with `| json` or `| logfmt`. It costs one small query, and each field selects its line.

## Short windows

`rate(…[5s])` over a day needs 17,280 steps, and a request has at most 11,000. The page joins up to four requests before it warns.
