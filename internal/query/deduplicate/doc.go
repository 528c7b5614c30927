// Package deduplicate decides which stored copies of an entry an aggregate must not count (I13). It performs no I/O.
// Package metrics sends its values between nodes, for metric queries, statistics and volumes.
//
// The comparison has three stages, each with more bytes for fewer entries:
//
//   - SelectBase finds the objects that share no entry, from the manifest alone.
//   - A FingerprintList has about 3 bytes for each entry of the other sources. Copies have equal fingerprints, so
//     FindSharedFingerprints and a ProbeRouter select all candidates, and a few other entries.
//   - A Copy has the SHA-256 digest of one candidate. ListDuplicates compares those.
//
// A stream with very many entries on one timestamp is first compared by whole pushes (SelectCountedParts). The rest of
// it is divided into Shards.
package deduplicate
