// Package backup copies a cluster's data to a backup, from a backup to an empty bucket, and from one bucket to another.
// docs/formats/backup.md describes the stored objects.
//
// A copy of a running cluster's bucket cannot show whether it is complete. A backup therefore copies no bucket. It has
// the cluster publish every acknowledged line, and then copies one snapshot of each root in layout.Areas: a version of
// the root with all objects to which it refers. Its last write is an inventory of those objects with their checksums.
// A backup exists exactly if its inventory does.
//
// The backups in one destination share objects, and any command may be paused, killed or run twice. Three rules keep
// each inventory complete without a lock or a clock:
//
//   - The name of a stored object has the checksum of its content, so no write changes an object that an inventory lists.
//   - Backup N lists only objects that inventory N-1 lists, or whose name has the number N. It commits by creating
//     inventory N with a conditional PUT.
//   - Prune keeps the newest inventory that it sees, and deletes only objects with at most its number that no kept
//     inventory lists. By the second rule, no later backup can list one of those.
//
// A restore or a move records an unfinished identity in its target first, and binds it last; see identity.Restore. In
// between it only creates objects, so a repetition continues where the last attempt ended.
package backup
