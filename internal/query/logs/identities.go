package logs

import (
	"context"
	"math"
	"slices"

	"ringlog/internal/query/wire"
)

// FindIdentities returns the sorted HashIdentity of every entry of request, however many there are. It holds only a page of them at once.
func (s *Service) FindIdentities(ctx context.Context, request Request) (identities []uint64, _ error) {
	const identityBytes = 8
	_, err := s.runQuery(ctx, tailKind, &request, func(ctx context.Context, running *logQuery) error {
		identities = nil
		return running.findInCells(ctx, []wire.Cell{running.scope}, math.MaxInt32, func(page []*candidate) error {
			for _, entry := range convertCandidates(page) {
				identities = append(identities, entry.HashIdentity())
			}
			running.retainedBytes += identityBytes * int64(len(page))
			return running.query.ReserveResult(running.retainedBytes)
		})
	})
	slices.Sort(identities)
	return identities, err
}
