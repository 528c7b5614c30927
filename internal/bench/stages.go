package bench

import (
	"context"
	"fmt"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/wait"
)

const (
	stageFlush      = "flush"
	stageCompaction = "compaction"
)

// stage is a part of a run whose cost is measured.
type stage struct {
	name    string
	execute func(context.Context) error
	// isShared makes every generator call execute, instead of only generator 0.
	isShared   bool
	isVerified bool
	hasSuite   bool
}

func (r *run) listStages() (stages []stage) {
	if r.Load.SpansMonth {
		return []stage{{name: "load", execute: r.runMonthLoad}, {name: stageFlush, execute: r.system.flushData},
			{name: stageCompaction, execute: r.system.compactData, isVerified: true, hasSuite: true}}
	}
	isRinglog := r.Target.System == SystemRinglog
	isVerifiable := r.VerifiesEachStage && isRinglog
	if r.Load.Preload > 0 {
		stages = append(stages, stage{name: "preload", execute: r.runPreload, isShared: true})
	}
	// VictoriaLogs acknowledges lines before they are searchable, so its first suite follows the flush.
	load := stage{name: "load", execute: r.runLoad, isShared: true, isVerified: isVerifiable, hasSuite: isRinglog}
	stages = append(append(stages, r.addRuleStages(load)...),
		stage{name: stageFlush, execute: r.system.flushData, isVerified: isVerifiable || r.SkipsCompaction, hasSuite: !isRinglog})
	if r.SkipsCompaction {
		return stages
	}
	if r.CompactsInBackground {
		stages = append(stages, stage{name: "background", execute: r.system.waitForBackgroundMerges})
	}
	return append(stages, stage{name: stageCompaction, execute: r.system.compactData, isVerified: true, hasSuite: true})
}

// runStages runs the load, the flush and the compaction, and verifies the data after them.
func (r *run) runStages(ctx context.Context) (err error) {
	wait.SleepUntil(ctx, r.Load.StartTime.Add(-statusTimeout))
	if err := r.resolveFaults(ctx); err != nil {
		return err
	}
	if err := r.assignGroups(ctx); err != nil {
		return err
	}
	initial := r.monitor.takeSample(ctx)
	final := initial
	for _, stage := range r.listStages() {
		if final, err = r.runStage(ctx, stage, final); err != nil {
			return fmt.Errorf("%s: %w", stage.name, err)
		}
		if _, err := r.saveReport(fmt.Errorf("the run has not continued after the stage %s", stage.name)); err != nil {
			return err
		}
	}
	if !r.isCoordinator() {
		return nil
	}
	r.report.Level0Entries = int64(final.counters[level0EntriesMetric] - initial.counters[level0EntriesMetric])
	r.report.StoredBytes = final.storedBytes - initial.storedBytes
	if r.local != nil {
		r.report.StoredBytes, err = r.local.getStoredBytes()
		return err
	}
	return r.waitForPeersToExit(ctx)
}

// runStage charges s with the CPU time since previous, and returns the usage from which the next stage counts.
func (r *run) runStage(ctx context.Context, s stage, previous usage) (current usage, err error) {
	r.Logger.Info("starting stage", "stage", s.name)
	startTime := time.Now()
	if s.isShared {
		if err := s.execute(ctx); err != nil {
			return current, err
		}
	}
	hasSuite := s.hasSuite && r.RunsSuite
	err = r.runOnCoordinator(ctx, func() error {
		if !s.isShared {
			if err := s.execute(ctx); err != nil {
				return err
			}
		}
		duration := time.Since(startTime)
		if s.isVerified || hasSuite {
			// Background work that ran during the searches would not be counted.
			r.monitor.waitUntilIdle(ctx)
		}
		current = r.monitor.takeSample(ctx)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.report.Stages = append(r.report.Stages, Stage{s.name, duration, current.getCPUSince(previous), subtractValues(current.counters, previous.counters), startTime})
		r.report.PeakRSS = current.peakRSS
		return nil
	})
	if err == nil && hasSuite {
		err = r.runSuite(ctx, s.name)
	}
	// VictoriaLogs stores OTLP records and parsed lines under other names, so only the suite checks its wide lines.
	if err == nil && s.isVerified && (r.Target.System == SystemRinglog || r.load.Content != workload.ContentWide) {
		err = r.verifyData(ctx, s.name)
	}
	if err != nil || (!s.isVerified && !hasSuite) {
		return current, err
	}
	err = r.runOnCoordinator(ctx, func() error {
		previous = current
		current = r.monitor.takeSample(ctx)
		r.report.VerificationCPUSeconds += sumValues(current.getCPUSince(previous))
		return nil
	})
	return current, err
}
