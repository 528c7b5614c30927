// Package ingester runs a node's replicas: it connects package replica, which holds the protocol, to the WAL, the
// network and the bucket. Its Client writes to and reads from a quorum of a partition's replicas.
//
// # Start
//
// The order of these steps matters (T5):
//
//  1. OpenDisk locks the data directory.
//  2. ring.Register, with Disk.StartToken, gives this start its generation.
//  3. New reads the disk, and compares the tokens to learn whether it is the disk of the previous start.
//  4. The first ring, read from the bucket after step 2, starts one replica for each of the node's partitions.
//
// # Locks
//
// A partition's mutex serializes all calls on its replica, including the callbacks of its I/O. No I/O runs under it.
// The order of acquisition is Ingester.viewMutex, then a partition's mutex, then the mutexes of the WAL and of the
// capacity, and Ingester.taskMutex.
//
// # Formats
//
// The CBOR files and messages take their keys from the names of Go fields, also of those in packages replica and
// model. golden_test.go fails if one of these names changes. docs/formats/wal.md describes the files.
package ingester
