package ruler

import "ringlog/internal/version"

// Before outboxFeature, an owner runs the same protocol, but stores only the alerts and their time, in the format that
// the previous release reads. A takeover then continues each alert, and loses the notifications and samples that are
// still undelivered. A node of that release gets an error for its requests of standby copies, and uses the bucket.

var outboxFeature = version.Feature{Name: "the outbox of a rule group", Version: 3}

func (r *Ruler) encodeGroupDocument(state groupDocument, writerID uint64) ([]byte, error) {
	if !r.config.Versions.IsActive(outboxFeature) {
		return format1GroupCodec.Encode(state.storedAlerts, writerID)
	}
	return groupCodec.Encode(state, writerID)
}
