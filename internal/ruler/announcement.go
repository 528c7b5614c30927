package ruler

import (
	"context"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/wait"
)

// A failed announcement is repeated until a listing must have shown its change.
const (
	announcementRetryInterval = time.Second
	maxAnnouncementAge        = 2 * (listingPollInterval + maxListingAge)
)

type announcement struct {
	tenant string
	peer   model.Peer
}

// announceChange makes the candidates of tenant read its rules.
func (r *Ruler) announceChange(ctx context.Context, tenant string) {
	candidates := getCandidates(r.config.Rings.Current(), tenant)
	_ = parallel.Runner{}.RunTasks(len(candidates), candidateCount, func(index int) error {
		if r.notifyCandidate(context.WithoutCancel(ctx), candidates[index], tenant) != nil {
			r.failedAnnouncements.Store(announcement{tenant, candidates[index]}, new(time.Now()))
		}
		return nil
	})
}

// repeatAnnouncements keeps a candidate that was cut off during an edit from using the old rules afterwards.
func (r *Ruler) repeatAnnouncements(ctx context.Context) {
	for wait.Sleep(ctx, announcementRetryInterval) {
		hasFailed := map[model.Peer]bool{}
		r.failedAnnouncements.Range(func(key, failureTime any) bool {
			failed, isExpired := key.(announcement), time.Since(*failureTime.(*time.Time)) > maxAnnouncementAge
			if !isExpired && !hasFailed[failed.peer] {
				hasFailed[failed.peer] = r.notifyCandidate(ctx, failed.peer, failed.tenant) != nil
			}
			if isExpired || !hasFailed[failed.peer] {
				r.failedAnnouncements.CompareAndDelete(key, failureTime)
				wait.Sleep(ctx, minReloadInterval)
			}
			return ctx.Err() == nil
		})
	}
}
