# Stored ID sketches

**Problem.** A cold search for a trace ID read the index, the directories and the ID prefixes of every object: a tenth of the stored bytes, in at least 4 requests for a joined object
of 54 MB. Weeks of a large tenant have tens of thousands of those. The target was a hundredth of the requests, for at most 3% more bytes.

| Option | Result |
| --- | --- |
| The ID filters of the blocks' [sketches](encoder-sketches.md), stored | Not built. They are sound only together with the grams of each block, so a search would read all of them: 3% of the bytes. |
| One filter for each object, of windows of the raw text, in pages | Chosen. An absent ID costs one read of 1 KiB for each object. |
| One filter for many objects | Not built. It alone gets below a request for each object, but it is a new kind of object for garbage collection and backups, and it would keep hashes of erased lines. |

A window is defined on the bytes, as that of the phrase filter is, so the proof needs nothing of the encoder: each window of a literal is a window of the line. Longer runs of digits
have a window at each offset. IDs of 16 digits have none, because numbers and timestamps would fill the filter.

The sketch lies between the summary and its trailer, and the object's size gives its length. The manifest therefore has no new field, and a purge replaces the sketch with its object.
A rebuilt manifest does not locate summaries, so it has no sketches either.

`BenchmarkColdTraceSearch`: 970,000 lines of 1.5 KB in four joined objects, all services, empty caches, 20 searches on one core. Each cell is without and with sketches, from the second of two runs.
The first had 137 and 160 GETs without sketches.

| | Count of an absent ID | Lines of an absent ID | Lines of a present ID |
| --- | --- | --- | --- |
| GETs | 16, 4 | 115, 4 | 138, 62 |
| MB read | 22.4, 3.1 | 22.5, 3.1 | 25.9, 12.3 |
| CPU ms | 64, 4 | 56, 6 | 67, 29 |

A task whose sketches have at most 4 MiB fetches them whole, as here, so that the next search makes no request. A larger one reads 1 KiB of each.

**The target is missed: an object costs a quarter of its requests, not a hundredth.** The log query first suggested a thirtieth. But its many requests come from its first, small chunks, which take the
newest blocks of each service; the count, which has no chunks, shows what the objects of a long range cost. By extrapolation, a week at 40,000 lines a second has 100,000 such objects: 100,000 GETs and 0.1 GB,
where it took 400,000 and 560 GB. No run of that size was made. Only a filter for many objects can reach the target.

**Cost.** The sketches add 1.5% to these objects. A join must now decode its lines, and takes 3.9 µs a line instead of 0.8: 1.5 to rebuild them, and 1.1 to find the windows. It runs three hours
after the push, in the class of compactions. Rounds and slices write no ID sketch.
