package merge

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/sched/checkpoint"
)

// matchLog lets the scan of one block stop between two lines, and resume later. It holds a bit for each call of an
// Exclusion.MatchLine. Each scan of that block makes the same calls in the same order, so the next one replays those bits.
type matchLog struct {
	bits  []byte
	count int
	// digest covers the arguments of those calls, and replayedDigest those that the last scan has replayed or evaluated.
	digest, replayedDigest uint64
	// isSuspended is set if the last scan has skipped a call. Its result is then invalid.
	isSuspended bool
}

// startReplay returns exclusions for one scan, which evaluate further lines for scanSliceDuration, or as long as the replay took.
// After an error of that scan, l is invalid, since an interrupted matcher returns an arbitrary result.
func (l *matchLog) startReplay(exclusions block.Exclusions, getTime func() time.Time) block.Exclusions {
	l.isSuspended, l.replayedDigest = false, 0
	callCount, replayedCount, startTime := 0, l.count, getTime()
	var deadline time.Time
	exclusions = slices.Clone(exclusions)
	for index := range exclusions {
		matchLine := exclusions[index].MatchLine
		if matchLine == nil {
			continue
		}
		exclusions[index].MatchLine = func(line []byte, checkpoints *checkpoint.Counter) bool {
			position := callCount
			callCount++
			switch {
			case position < replayedCount:
				l.replayedDigest = xxh3.HashSeed(line, l.replayedDigest+uint64(index))
				return l.bits[position/8]&(1<<(position%8)) != 0
			case position == replayedCount:
				deadline = getTime().Add(max(scanSliceDuration, getTime().Sub(startTime)))
			case l.isSuspended || getTime().After(deadline):
				// Later exclusions skip an excluded line.
				l.isSuspended = true
				return true
			}
			isMatch := matchLine(line, checkpoints)
			l.appendResult(isMatch)
			l.digest, l.replayedDigest = xxh3.HashSeed(line, l.digest+uint64(index)), xxh3.HashSeed(line, l.replayedDigest+uint64(index))
			return isMatch
		}
	}
	return exclusions
}

func (l *matchLog) appendResult(isMatch bool) {
	if l.count%8 == 0 {
		l.bits = append(l.bits, 0)
	}
	if isMatch {
		l.bits[l.count/8] |= 1 << (l.count % 8)
	}
	l.count++
}
