package push

// The content hash of a push must not change with the tenant's limits (I1), so it is that of the entries as these limits truncate
// them. They are part of the stored format, and stay the same if the default limits change.
const (
	referenceLineBytes     = 1 << 20
	referenceMetadataBytes = 64 << 10
	referenceMetadataPairs = 128
)

// decodeMessage collects the entries of message under limits. It returns their content hash if that needs the reference limits, and
// otherwise 0. It decodes message again only if limits differ from those, and one of the two truncates an entry.
func (d *Decoder) decodeMessage(request *Request, message []byte, limits Limits) (contentHash uint64, err error) {
	reference := limits
	reference.MaxMetadataBytes, reference.MaxMetadataPairs = referenceMetadataBytes, referenceMetadataPairs
	// The other formats reject a long line, and hash all of it.
	if request.Format == OTLPProtobuf || request.Format == OTLPJSON {
		reference.MaxLineBytes = referenceLineBytes
	}
	lowest := limits
	lowest.MaxLineBytes = min(limits.MaxLineBytes, reference.MaxLineBytes)
	lowest.MaxMetadataBytes = min(limits.MaxMetadataBytes, reference.MaxMetadataBytes)
	lowest.MaxMetadataPairs = min(limits.MaxMetadataPairs, reference.MaxMetadataPairs)
	if err := d.decodeWithLimits(request, message, lowest); err != nil || !d.hasTruncatedEntry || hasEqualSizes(&limits, &reference) {
		return 0, err
	}
	if !hasEqualSizes(&lowest, &reference) {
		if err := d.decodeWithLimits(request, message, reference); err != nil {
			return 0, err
		}
	}
	d.sortRuns()
	contentHash = d.hashContent(request.KeyHash)
	return contentHash, d.decodeWithLimits(request, message, limits)
}

func hasEqualSizes(x, y *Limits) bool {
	return x.MaxLineBytes == y.MaxLineBytes && x.MaxMetadataBytes == y.MaxMetadataBytes && x.MaxMetadataPairs == y.MaxMetadataPairs
}
