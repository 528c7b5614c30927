// Package compact merges the sorted runs of a tenant to their final form, and applies retention.
//
// # Expiry
//
// A finished run is never encoded again in the background. Every merge drops duplicates. Compaction also drops
// expired entries, by the retention and the time that it reads from the bucket, and logs and counts them. Each attempt
// at such a commit reads the retention again after the root. A change that lengthens a retention gives the root of each
// affected tenant a new version before it applies, so an attempt that was paused fails. It then deletes, without the
// delay, the published level-0 objects, and those tenants' unlisted objects and covered deferred sections. POST
// /admin/compact runs the final merge of every day at once. It includes the finished runs that have expired entries,
// and first splits such an object if it is joined.
//
// # Divided merges
//
// A tenant's owner is the first node in its hash order that responds. It compacts a day in sets of merges with disjoint
// inputs, each with its own commit. The owner runs them in slots on itself and on the next nodes in the tenant's hash
// order.
//
// It uses one slot for each 4 GiB of input, or each 32 MiB for POST /admin/compact, and at most 512. A node has one
// slot for each core, as far as its memory allows.
//
// If a set has few merges, the owner cuts each into parts by stream key, at quantiles of a sample of the input blocks.
// A stream that is larger than a part is also cut by time. Copies of an entry have the same key and timestamp, so they
// meet in one part. The owner commits all parts as one sorted run.
//
// Each attempt at a part gets the transaction's epoch, a new writer, and sequences from part << 32. The sequences keep
// the run in order, and no two attempts share a key.
//
//   - A peer crashes, pauses, is cut off or lacks the memory: Its part is repeated on another node. Garbage collection
//     deletes what the peer uploads.
//   - The owner crashes: Finished merges stay committed. The inputs of the others stay in the manifest.
//   - Two nodes compact the same runs: The second commit is refused, because its inputs are gone.
//   - Garbage collection closes the epoch: The commit is refused, and the merge is repeated in a later epoch.
package compact
