package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/storage/compactor"
)

// Two flushers publish copies of the same entries beside two compactors. Any bucket request may pause before or after it
// applies, for long enough that the other writers commit several times.
func TestConcurrentFlushersAndCompactorsKeepEveryEntry(t *testing.T) {
	const sliceCount, compactionCount = 6, 6
	for seed := range max(*seedCount/10, 1) {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			s := newSeededTrap(t, *firstSeed+seed, 3, func(w *world) { w.usesSlices = true })
			s.unhealthyRate = 1
			jobs := s.newOverlappingSlices(sliceCount)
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
			// A compaction may exhaust its attempts. The final one and the checker find what it has left.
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
			for flusher, host := range []int{s.a, s.b} {
				startJobs(host, sliceCount, func(storage *compactor.Compactor, index int) {
					for jobs[flusher][index](storage) != nil {
						s.sleep(time.Second)
					}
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

// newOverlappingSlices returns count jobs for each of two flushers. Two slices with the same index share one entry, and
// the time ranges of all overlap.
func (s *trap) newOverlappingSlices(count int) (jobs [2][]func(*compactor.Compactor) error) {
	var entries []*entry
	for range 3 * count {
		entries = append(entries, s.addEntry("a"))
		s.runFor(time.Millisecond)
	}
	s.random.Shuffle(len(entries), func(a, b int) { entries[a], entries[b] = entries[b], entries[a] })
	for triple := range slices.Chunk(entries, 3) {
		for flusher := range jobs {
			jobs[flusher] = append(jobs[flusher], s.newSliceJob(triple[flusher], triple[2]))
		}
	}
	return jobs
}
