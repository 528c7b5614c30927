// Package tenant holds what operators configure for tenants: limits, from the configuration file and from overrides
// in the bucket, and access tokens.
//
// # Writing
//
//  1. Upload the changed pages under new keys.
//  2. Replace the root by conditional PUT, which commits the change. After a conflict, start again from the new root.
//  3. Raise root_version. Delete the pages that the root does not name, except those of a later version.
//
// Nodes forward new tokens and overrides to one node, which commits them in groups. A sender whose call fails commits
// the change itself. change_order.go keeps a late copy from undoing a later change.
//
// # Reading
//
// A node reads the root every 2 to 4 seconds with If-None-Match. It then reads the marker, since an unchanged root may
// have been set back, and the pages that it lacks. If one is missing and the root has changed, it starts again. It
// answers lookups from its copy, but reads the root before each expiry (cutoff.go). It also copies newer versions from its peers.
//
// A well-formed credential with an unknown ID starts a poll at once and waits for it, so a new token works immediately.
// Polls are at least 250 ms apart. If the poll fails or takes over 2 seconds, the answer is 503 instead of 401.
//
// # Missing or old objects
//
// The settings are damaged if an object is corrupt, if a page is missing, or if the root is missing or older than one
// of these shows: root_version, a page's key, a node's copy, or settings-version.json in its data directory (format,
// version, cluster_id and checksum). A corrupt marker or file is ignored. The settings are also damaged by a root with
// the version, but not the hash, of the marker or of a copy. A running node then keeps its copy, and a starting node
// answers 503 and names the object. ringlog admin verify reports the damage, and ringlog admin repair-settings repairs
// it. Without the newest root or a running node's copy, the repair sets the authentication mode to token, and
// tokens_unconfirmed if any token is valid.
//
// An object with a valid checksum and a later format is not damaged. Nodes and repairs refuse it, and change nothing.
package tenant
