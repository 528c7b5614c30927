package merge

import (
	"context"

	"ringlog/internal/block"
	"ringlog/internal/storage/probe"
)

// digestPartCount is the number of the parts of rounds for which a node computes digest tables after its probe has found a
// copy. The tables cost about 1 µs for each KB of lines, and serve only while clients resend.
const digestPartCount = 64

// consumeDigestCredit reports whether this merge computes digest tables.
func (m *localMerge) consumeDigestCredit() bool {
	return m.windows != nil && m.digestCredits.Add(-1) >= 0
}

// cacheDigests caches the digest table of the object that was uploaded last, unless it is empty.
func (m *localMerge) cacheDigests(ctx context.Context, table []byte) error {
	if len(table) == 0 {
		return nil
	}
	return m.slot.RunBlocking(ctx, func() error {
		m.config.CacheObject(probe.GetDigestTableKey(m.output.Objects[len(m.output.Objects)-1].Key()), table, block.SearchPrefix{})
		return nil
	})
}
