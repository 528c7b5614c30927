package model

// Section locates the data of one tenant inside an object, and summarizes it. A level-0 object has one section for
// each of its tenants; a tenant object has one section.
type Section struct {
	_      struct{} `cbor:",toarray"`
	Tenant string
	// Offset and Length locate the whole section in the object. Its last IndexLength bytes are its label index.
	Offset, Length, IndexLength int64
	TimeRange                   TimeRange
	EntryCount                  int64
	// RawBytes is the sum of the lengths of the lines and structured metadata.
	RawBytes int64
}

// Level0Object is one flush of a partition. Its bucket key follows from Partition and ID.
type Level0Object struct {
	Partition PartitionID `cbor:"Partition"`
	// ID is also the ID of the notice that announces the object.
	ID ID `cbor:"ID"`
	// Sections is sorted by tenant.
	Sections []Section `cbor:"Sections"`
}
