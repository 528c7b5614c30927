// Package tail turns the entries of a Follower into the messages of a live tail: each entry
// is sent at most once, and one that is not sent is reported as dropped. The memory of a tail is bounded, however
// slowly its client reads.
//
// # Drops and limits
//
// An entry is reported as dropped in three cases, whose sizes shrink in proportion below 640 MiB of --memory-limit:
//
//   - 1 MiB of entries is waiting for the client, or the entry would exceed 4 MiB with those and the frame that is
//     being sent, and the client has read no frame for 2 seconds. After a reconnection, the tail drops nothing until it has
//     caught up.
//
//   - The entry has over 3 MiB with its labels, and a poll has waited 10 seconds for the memory of the node's tails.
//     After a pause or failed reads, each further entry may wait 4 seconds, until such a wait times out. A tail that
//     sends its first entries or catches up after a reconnection waits a minute, and then closes instead.
//
//   - The tail cannot tell whether it has sent the entry. It remembers 105,000 entries, and 57,000 pushes by a digest.
//     An entry among older timestamps can be in doubt if it is resent, or if the tail has to read its push again after
//     it missed a part of it or after 57,000 further pushes. Only then can the tail report an entry that it has sent.
//     While the bucket is down, a new entry is in doubt too if its timestamp lies within a push that the tail no longer
//     remembers by entry.
//
// docs/api.md lists the statuses and close codes. A first entry to which the query adds over 3 MiB takes further memory
// until it is sent, so tails that open together can get 503 even if their lines fit. A tail that is resuming is not
// closed for the lag that a slow client adds.
//
// # Memory
//
// A tail lists only the objects that were written since its position. Beyond 1,024, each takes 1 KiB of the memory for
// tails until the tail has caught up. A resume over more than about 58,000 objects for each GiB is closed: query the
// range instead.
//
// A query or a tail reserves the labels of one line while it extracts them, so only a few lines with megabytes of
// labels are parsed at once. A tail holds up to 4 MiB of entries whatever other tails do; below 640 MiB of
// --memory-limit, the sizes in this paragraph shrink in proportion. It holds an entry of over 3 MiB in the memory for
// tails until its client has read it. The lines of its first entries are reserved when it opens, so up to 1 MiB of such
// a line does not count toward that size. A node holds one such entry beyond the memory for tails, for tails that send
// their first entries or catch up. So these progress even if they hold all of that memory, unless a slow client keeps
// the one entry. A tail also holds the stored lines that it reads at once: 1/16 of --memory-limit divided by the open
// tails, within 1 to 8 MiB, or one larger record.
package tail
