// Package publish merges level-0 objects into sorted runs, commits those to the tenants' manifests, and then records the
// level-0 objects in their ledgers. It keeps every entry: only package compact expires.
//
// A partition merges the sections of each tenant to unchecked runs in the fast encoding. A large tenant normally skips
// level 0; see package table.
//
// # Protocols
//
// Publish. Commit each tenant's sections, then add the level-0 objects to the ledger. A flush that finds one of its
// records in a root leaves no object. A level-0 object is deleted only when it is in the ledger. One that is in no
// ledger after 6 compaction intervals, and at least 2 publish intervals, plus the pack interval for a pack, is
// published from its own footer. Publishing expires nothing. A ledger only grows, except that admin restore --salvage
// removes the intact level-0 objects that the copy stores from it and from its marker.
//
// Packs. Commit the larger tenants, and upload the others as level-0 objects, numbered from the start of a block of
// 10,000 sequences. Once all three replicas have their notices, add the replaced objects and the rest of the block to
// the ledger. That ledger requires the packs: until it lists them, they must exist, and the manifests may lack entries
// of the objects that it lists.
package publish
