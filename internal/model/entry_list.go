package model

// EntryListMediaType names the binary response to a log query, which costs a third less in all than JSON. docs/api.md specifies it.
const EntryListMediaType = "application/vnd.ringlog.entries.v1"
