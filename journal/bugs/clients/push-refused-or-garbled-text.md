# `ringlog push` refused valid text, and garbled a mixed file

**Found by** two independent testers (models), on clients.

**How it showed.** It refused UTF-16 with U+FFFD or a last line of `上午`, `--encoding utf8` with U+FFFD, Latin-1 with the byte
0x8D, a file in which a crash had cut a character, and raw input that began like `wtmp`. An ASCII line between UTF-16 lines was
stored as CJK characters.

**Cause.** A decoded U+FFFD was taken for invalid input. Appended ASCII was guessed from a space or LF byte, and only in the last
line.

**Fix.** A U+FFFD is valid if it encodes back to the input. Windows-1252 follows WHATWG. In UTF-16LE, any line is refused that has
one of the two unassigned characters that appended line endings give. The guess remains only for a last line whose bytes are UTF-8
text and end in LF, and which is not Gurmukhi. A character may be incomplete before a run of NUL bytes.

**Tests.** `TestInputIsReadAsItsTextOrRefused`.

**Cost.** ASCII of even length is valid UTF-16, so it is not noticed in UTF-16BE, or within UTF-16LE if its lines end in LF alone.
