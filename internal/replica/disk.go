package replica

import (
	"slices"
)

// GenerationPosition is a node's WAL position during one of its generations.
type GenerationPosition struct {
	Generation, Position uint64
}

func (p GenerationPosition) isAfter(other GenerationPosition) bool {
	return p.Generation > other.Generation || p.Generation == other.Generation && p.Position > other.Position
}

// Disk is what a node can prove about its disk.
type Disk struct {
	// Epoch is a non-empty value that changes whenever the node starts on a disk that is not provably the one, with
	// all its data, on which it last ran.
	Epoch string
	// StartPositions holds the WAL position at the start of each recent generation on this disk.
	StartPositions []GenerationPosition
}

// maxStartPositions bounds Disk.StartPositions.
const maxStartPositions = 64

// AddStart returns the disk after a start of its node. Unless isSame, it has the epoch newEpoch and no history.
func (d Disk) AddStart(start GenerationPosition, isSame bool, newEpoch string) Disk {
	if !isSame {
		d = Disk{Epoch: newEpoch}
	}
	droppedCount := max(0, len(d.StartPositions)+1-maxStartPositions)
	d.StartPositions = append(slices.Clip(d.StartPositions[droppedCount:]), start)
	return d
}

// wasRolledBack reports whether the disk started a later generation at a position before the observed one. An
// observation from before the disk's first start is of another disk.
func (d Disk) wasRolledBack(observed GenerationPosition) bool {
	return len(d.StartPositions) > 0 && observed.Generation >= d.StartPositions[0].Generation && slices.ContainsFunc(d.StartPositions, func(start GenerationPosition) bool {
		return start.Generation > observed.Generation && start.Position < observed.Position
	})
}
