// Package repair brings a damaged catalog back to a state in which queries are right:
//
//   - rebuild.go replaces a missing, outdated or corrupt manifest or ledger.
//   - abandon.go gives up a missing or corrupt data object.
//   - recovery.go publishes the level-0 objects of partitions whose replicas cannot.
//   - salvage.go completes the catalog of a bucket that a tool has copied object by object.
//
// A repair cannot tell which stored objects a lost document listed. It therefore keeps all of them, and leaves the
// duplicates to compaction. Only an operator's confirmation gives up a line. Package backup has the commands that
// create a whole bucket.
//
// # Deferred sections, salvage and rebuild
//
// A damaged manifest must not keep shared level-0 objects unpublished. The publisher copies the tenant's section to
// level0/deferred/, adds it to the marker's deferred, and then writes the ledger. If the marker is corrupt, it sets the
// root's deferral_version instead. If neither can be written, the level-0 object stays unpublished. A missing marker
// counts as naming every stored section. The tenant's queries get 503 until the repaired manifest covers those
// sections. One node tries to publish them about every 15 s. If one is missing or corrupt, verify names it, and the 503
// lasts until it is restored or abandoned. A rebuild abandons the missing ones. admin restore --salvage, and the
// controller when it publishes for a rebuilt ring or for stopped or lost replicas, also defer the sections of a corrupt
// level-0 object, so that only the tenant of the corrupt section waits. They omit that section only if a Source of its
// manifest names the object. A level-0 object is kept while it has a missing or corrupt deferred section, which is
// copied from it again once it is intact, also before a rebuild abandons anything.
//
// A copy of the bucket may have a root that is outdated together with its marker. Whatever a later root added has an
// epoch of at least its min_epoch, so admin restore --salvage commits a copy of each such object that the root does not
// list, and then closes those epochs unless one of the objects is corrupt. A copy keeps the writer and the sequence of
// its source, and only one object with those is copied. If the root lists a missing object, the restore also copies the
// objects of closed epochs that overlap it in time. That, or a missing page, also clears the Source elements.
//
// ringlog admin rebuild writes a root with the entries of every data object of the tenant, and compacts those to remove
// the duplicates. An object that no readable part of the manifest lists may await its deletion, so the root lists a
// copy of it, with the new epoch in its key. A corrupt source fails the rebuild until it is restored or abandoned. If
// the copy becomes corrupt, restore it from the backup's object with the same writer and sequence. Garbage collection
// deletes the copies of an interrupted rebuild after a day. Commits to an intact root continue meanwhile, and are
// applied to the new one. A rebuilt ledger has the IDs of the stored one and of its marker, which names again the
// missing objects for which reachable replicas have notices. If all three replicas are ready, it also gets the objects
// of their last stops of which none holds a notice. A recovery of a partition rebuilds a damaged ledger from an intact
// marker by itself. The new version and epoch are at least the Unix time in microseconds.
package repair
