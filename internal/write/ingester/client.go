package ingester

import "ringlog/internal/quorum"

// These names are in package quorum. They remain until the last caller has moved.
type (
	Client              = quorum.Client
	Record              = quorum.Record
	Ack                 = quorum.Ack
	Listing             = quorum.Listing
	ListedRecord        = quorum.ListedRecord
	ListedObject        = quorum.ListedObject
	Cursor              = quorum.Cursor
	TooManyRecordsError = quorum.TooManyRecordsError
)

// These names are in package quorum too.
var (
	NewClient = quorum.NewClient
	ErrFull   = quorum.ErrFull
	ErrFenced = quorum.ErrFenced
)
