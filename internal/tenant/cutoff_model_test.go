package tenant

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/version"
)

// cutoffModel runs writers on real settings, one step at a time. A writer pauses before and after each request to the
// bucket, and around each access to the model's manifest.
type cutoffModel struct {
	t      *testing.T
	random *rand.Rand
	memory *buckettest.Memory

	mutex  sync.Mutex
	paused []pausedStep

	isFinalized     bool
	manifestVersion int
	// removals holds what the commits of the manifest have removed. A copy of any of those entries may be stored.
	removals []model.Expiry
}

type pausedStep struct {
	writer, name string
	resume       chan struct{}
}

type writerKey struct{}

func (m *cutoffModel) pauseWriter(ctx context.Context, stepName string) {
	if writer, isWriter := ctx.Value(writerKey{}).(string); isWriter {
		step := pausedStep{writer, stepName, make(chan struct{})}
		m.mutex.Lock()
		m.paused = append(m.paused, step)
		m.mutex.Unlock()
		<-step.resume
	}
}

// runStep resumes one step, and of slowWriter only if no other is paused. It reports whether there was one.
func (m *cutoffModel) runStep(slowWriter string) bool {
	// Every random retry delay has ended after this time, so the seed alone determines the order of the steps.
	time.Sleep(10 * time.Minute)
	synctest.Wait()
	if len(m.paused) == 0 {
		return false
	}
	slices.SortFunc(m.paused, func(a, b pausedStep) int {
		return cmp.Or(cmp.Compare(a.writer, b.writer), cmp.Compare(a.name, b.name))
	})
	index := m.random.IntN(len(m.paused))
	for count := 0; count < len(m.paused) && m.paused[index].writer == slowWriter; count++ {
		index = (index + 1) % len(m.paused)
	}
	step := m.paused[index]
	m.paused = slices.Delete(m.paused, index, index+1)
	close(step.resume)
	synctest.Wait()
	return true
}

// newNode returns a Store that learns of the finalization only if isInformed.
func (m *cutoffModel) newNode(isInformed bool) *Store {
	store := newTestStore(m.t, m.memory, "")
	store.IsFeatureActive = func(version.Feature) bool { return m.isFinalized && isInformed }
	store.readExpiries = func(ctx context.Context, _ []string) (map[string][]model.Expiry, error) {
		m.pauseWriter(ctx, "before the read of the manifest")
		m.manifestVersion++
		expiries := slices.Clone(m.removals)
		m.pauseWriter(ctx, "after the read of the manifest")
		return map[string][]model.Expiry{"acme": expiries}, nil
	}
	requireNoError(m.t, store.Start(m.t.Context(), AuthToken))
	return store
}

// expireEntries follows the steps of a compaction or, with isSweep, of a sweep. Refusals are part of the protocol.
func (m *cutoffModel) expireEntries(ctx context.Context, node *Store, isSweep bool) {
	now := time.Now()
	retention, err := node.ReadRetention(ctx, "acme")
	expired := model.Deletions{RetentionPolicy{defaultPeriod: Duration(retention)}.getLongestDeletion(now)}
	checkPrecondition := func(ctx context.Context) error { return node.RecordCutoff(ctx, "acme", retention, now) }
	if isSweep {
		expired, checkPrecondition, err = node.ReadRemovableDeletions(ctx, "acme", now)
	}
	if err != nil || len(expired) == 0 || expired[0].TimeRange.Max < 0 {
		return
	}
	m.pauseWriter(ctx, "read the manifest")
	baseVersion := m.manifestVersion
	if checkPrecondition(ctx) != nil {
		return
	}
	if m.pauseWriter(ctx, "commit the manifest"); m.manifestVersion == baseVersion {
		m.manifestVersion++
		for _, deletion := range expired {
			m.removals = append(m.removals, model.Expiry{Deletion: deletion, SettingsVersion: node.GetVersion()})
		}
	}
}

// changeRandomRetention confirms no change before the finalization, since a confirmation then accepts late copies.
func (m *cutoffModel) changeRandomRetention(ctx context.Context, node *Store, random *rand.Rand) {
	isConfirmed := m.isFinalized
	assignments := []string{fmt.Sprintf("retention=%dd", 1+random.IntN(20))}
	switch random.IntN(5) {
	case 0:
		_ = node.EndCancelPeriods(ctx)
		return
	case 1:
		_ = node.applyFile(fmt.Appendf(nil, "limits: {retention: %dd}", 1+random.IntN(20)))
		_ = node.ApplyRetentions(ctx, isConfirmed)
		return
	case 2:
		assignments = nil
	case 3:
		assignments = append(assignments, fmt.Sprintf("retention_stream=[{selector: '%s', period: %dd}]",
			modelStreams[random.IntN(len(modelStreams))], 1+random.IntN(20)))
	}
	next, _ := ParseAssignments(assignments)
	_ = node.UpdateOverrides(ctx, "acme", isConfirmed, func(Overrides) (Overrides, error) { return next, nil })
}

// modelStreams holds the selectors of all streams, each of which matches one.
var modelStreams = []string{`{app="a"}`, `{app="b"}`}

// findCutoff returns the newest timestamp of stream that deletions select.
func findCutoff(deletions model.Deletions, stream string) (cutoff int64) {
	for _, deletion := range deletions {
		isSelected := deletion.Query == stream || deletion.Query == model.AllStreamsQuery
		if isSelected && !slices.Contains(deletion.ExemptSelectors, stream) {
			cutoff = max(cutoff, deletion.TimeRange.Max)
		}
	}
	return cutoff
}

// checkCutoffs checks that queries hide and pushes reject every removed entry, and no entry within all retentions. It
// reports whether that depends on a floor. maxCutoffs holds the highest cutoff of any retention so far, by stream.
func (m *cutoffModel) checkCutoffs(reader *Store, maxCutoffs map[string]int64) (needsFloor bool) {
	requireNoError(m.t, reader.Refresh(m.t.Context()))
	now, policy := time.Now(), reader.GetRetentionPolicy("acme")
	var removed model.Deletions
	for _, expiry := range m.removals {
		removed = append(removed, expiry.Deletion)
	}
	for _, stream := range modelStreams {
		retained := findCutoff(append(policy.ListDeletions(now), policy.getLongestDeletion(now)), stream)
		maxCutoffs[stream] = max(maxCutoffs[stream], retained)
		needsFloor = needsFloor || findCutoff(removed, stream) > retained
		hidden, rejected := reader.GetDeletions("acme", time.Now), reader.GetRejectingDeletions("acme", now)
		for _, deletions := range []model.Deletions{hidden, rejected} {
			actual := max(retained, findCutoff(deletions, stream))
			if minimum := findCutoff(removed, stream); actual < minimum || actual > maxCutoffs[stream] {
				m.t.Errorf("the cutoff of %s is %d, expected %d to %d", stream, actual, minimum, maxCutoffs[stream])
			}
		}
	}
	return needsFloor
}

func runCutoffModel(t *testing.T, seed uint64) (needsFloor bool) {
	m := &cutoffModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), memory: buckettest.NewMemory()}
	m.memory.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		// The key of a page ends with random characters.
		name := fmt.Sprint(operation, strings.TrimRight(strings.TrimSuffix(key, ".json"), "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"))
		m.pauseWriter(ctx, "before "+name)
		defer m.pauseWriter(ctx, "after "+name)
		return apply()
	})
	reader, isStopped := m.newNode(true), false
	writers := []string{"operator 1", "operator 2", "compactor", "outdated compactor", "sweeper"}
	for index, writer := range writers {
		node, random := m.newNode(writer != "outdated compactor"), rand.New(rand.NewPCG(seed, uint64(1+index)))
		go func() {
			ctx := context.WithValue(t.Context(), writerKey{}, writer)
			for m.pauseWriter(ctx, "start"); !isStopped; m.pauseWriter(ctx, "start") {
				if strings.HasPrefix(writer, "operator") {
					m.changeRandomRetention(ctx, node, random)
				} else {
					m.expireEntries(ctx, node, writer == "sweeper")
				}
			}
		}()
	}
	const stepCount = 1500
	finalizationStep, slowWriter, maxCutoffs := m.random.IntN(stepCount/2), "", map[string]int64{}
	for step := 0; m.runStep(slowWriter); step++ {
		m.isFinalized, isStopped = step >= finalizationStep, step >= stepCount || t.Failed()
		if m.random.IntN(100) == 0 {
			slowWriter = writers[m.random.IntN(len(writers))]
		}
		needsFloor = m.checkCutoffs(reader, maxCutoffs) || needsFloor
	}
	return needsFloor
}

func TestNoRemovedEntryReturnsWhereverWritersPause(t *testing.T) {
	seedCount, floorSeedCount := 24, 0
	if testing.Short() {
		seedCount = 6
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if runCutoffModel(t, uint64(seed)) {
					floorSeedCount++
				}
			})
		})
	}
	if t.Logf("%d of %d seeds depend on a floor", floorSeedCount, seedCount); floorSeedCount < seedCount/3 {
		t.Error("expected at least a third")
	}
}
