// Package merge rewrites stored sections of a tenant as sorted runs without duplicates, within a memory budget and, if
// they are large, on several nodes. It uploads objects, and leaves their commit to the caller.
//
// # Limits on decoded labels
//
// Labels can compress without limit, so writers and readers measure their decoded size. These are the limits at the
// default --memory-limit, and in parentheses at 256 MiB:
//
//   - The index of a tenant object: 16 MiB (6 MiB). The object then ends.
//   - The terms of any index: twice as much. The index then gets no terms, and queries read the heads.
//   - A summary: 16 MiB (6 MiB). The object then gets none, and counts read the heads.
//   - The stream keys of the inputs of a flush or a merge: 48 MiB (18 MiB). It is then repeated with half of its
//     inputs.
//   - The terms or the summary that a query reads: 32 MiB (8 MiB). It then reads the heads.
package merge
