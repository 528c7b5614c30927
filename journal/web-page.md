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
- A step of 1/250 of the range hid a 10-second burst in a day, since a window of 1 minute covers a sixth of 346 s. The step is now at
  most the shortest window.
- A resumable tail sent its position only when that had advanced by 10 s, which it does not in the first minute. A browser cannot see
  pings, so the server now sends the position every 3 s.
- The fields of a line come from a query with `| json` at its timestamp. Parsing in the page would need a second copy of the rules for
  names and collisions.
