package model

// Deletion selects the entries of a tenant that a delete request or a stream retention hides. It depends only on an entry's
// stream, timestamp and line, so it selects all copies of an entry or none.
type Deletion struct {
	// Query is a selector with optional line filters.
	Query     string    `cbor:"1,keyasint" json:"query"`
	TimeRange TimeRange `cbor:"2,keyasint" json:"time_range"`
	// ExemptSelectors selects streams to which the deletion does not apply.
	ExemptSelectors []string `cbor:"3,keyasint,omitempty" json:"-"`
	// IsRetention is set if the end of TimeRange advances with the clock.
	IsRetention bool `cbor:"4,keyasint,omitempty" json:"-"`
}

// AllStreamsQuery selects every entry.
const AllStreamsQuery = "{}"

// DeletionSet is the deletions of one tenant. It is immutable.
type DeletionSet struct {
	Deletions []Deletion
	// Version is the version of the settings that last added or canceled one of the tenant's delete requests, or 0.
	Version uint64
}
