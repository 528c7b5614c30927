// Package ingestrules drops, samples and redacts the entries of a push before they are encoded for the WAL. It performs
// no I/O. docs/ingestion-rules.md is the guide.
//
// Rules apply after package push has assigned the identities, and each decision depends only on the entry as it was
// pushed. A resend therefore gets the same decision on every node, and a change of the drop and sample rules changes
// the identity of no entry (I1). identity.go has the adjustments that a redaction needs.
package ingestrules
