package push

// assignImportOrigins replaces assignOrigins for LokiImport. Its client sends all entries of a stream and timestamp in one push, so
// the occurrence distinguishes them, and no origin depends on the push's other streams and timestamps.
//
// Without a key, the first entry of a timestamp has the origin that it would have in an agent's push with a fine clock. The later
// ones share that origin, which keeps their order.
func (b *builder) assignImportOrigins(keyHash uint64) {
	for _, run := range b.runs {
		for index := range run.Entries {
			if entry := &run.Entries[index]; keyHash != 0 {
				entry.Origin = keyHash
			} else if entry.Position > 0 {
				entry.Origin = run.Entries[index-1].Origin
			}
		}
	}
}

// isDetectedLevel reports whether the entry would have metadata.clientLevel without that pair. An export has the level of every
// entry, also if its agent sent none.
func isDetectedLevel(stream *currentStream, metadata metadataSummary, line []byte) bool {
	clientLevel := metadata.clientLevel
	metadata.clientLevel = noLevel
	return selectLevel(stream, &metadata, line) == clientLevel
}
