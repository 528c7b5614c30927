package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/publish"
)

// Two round owners publish copies of the same entries beside two compactors. Any bucket request may pause before or after it
// applies, for long enough that the other writers commit several times.
func TestConcurrentOwnersAndCompactorsKeepEveryEntry(t *testing.T) {
	const roundCount, compactionCount = 6, 6
	for seed := range max(*seedCount/10, 1) {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			s := newSeededTrap(t, *firstSeed+seed, 3, func(*world) {})
			s.unhealthyRate = 1
			offers := s.flushOverlappingOffers(roundCount)
			pause := func() {
				if s.drawChance(0.06) {
					s.sleep(s.drawDuration(0, drawElement(s.random, 2*time.Second, 15*time.Second)))
				}
			}
			s.interceptBucket = func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
				if strings.HasPrefix(key, "tenants/") || strings.Contains(key, "manifests/") {
					pause()
					defer pause()
				}
				return apply()
			}
			runningCount := 0
			// A job may exhaust its attempts. The final publication and the checker find what it has left.
			startJobs := func(host, count int, job func(storage *compactor.Compactor, index int)) {
				runningCount++
				s.startTask(s.nodes[host].process, func() {
					for index := range count {
						s.sleep(s.drawDuration(0, 3*time.Second))
						job(s.nodes[host].storage, index)
					}
					runningCount--
				})
			}
			for owner, host := range []int{s.a, s.b} {
				startJobs(host, roundCount, func(storage *compactor.Compactor, index int) {
					_, _ = storage.HandleOffer(context.Background(), offers[owner][index])
				})
			}
			for _, host := range []int{s.b, s.c} {
				startJobs(host, compactionCount, func(storage *compactor.Compactor, _ int) {
					_ = storage.RunTask(context.Background(), compactor.Task{Tenants: []string{"a"}, DeletionDelay: time.Hour})
				})
			}
			for deadline := s.now + time.Hour; runningCount > 0 && s.now < deadline; s.runFor(time.Second) {
				s.openManifest("a")
			}
			s.require("all writers have ended", runningCount == 0)
			s.interceptBucket = nil
			s.startOnNode(s.a, func(storage *compactor.Compactor) error { return storage.CompactAll(context.Background(), time.Hour) })()
			s.requireEntryCounts(int64(len(s.entries)), 0)
		})
	}
}

// flushOverlappingOffers returns count offers for each of two owners. Two offers with the same index share one entry, and
// the time ranges of all overlap.
func (s *trap) flushOverlappingOffers(count int) (offers [2][]publish.Offer) {
	var entries []*entry
	for range 3 * count {
		entries = append(entries, s.addEntry("a"))
		s.runFor(time.Millisecond)
	}
	s.random.Shuffle(len(entries), func(a, b int) { entries[a], entries[b] = entries[b], entries[a] })
	for triple := range slices.Chunk(entries, 3) {
		for owner := range offers {
			offers[owner] = append(offers[owner], publish.Offer{Objects: []model.Level0Object{s.flushSection(triple[owner], triple[2])}})
		}
	}
	return offers
}
