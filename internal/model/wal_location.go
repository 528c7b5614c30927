package model

// WALLocation is the address of a durable entry in a node's write-ahead log.
type WALLocation struct {
	Segment        uint64
	Offset, Length uint32
}
