package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

var errDiskFull = &status.Error{Code: status.InsufficientStorage, Cause: errors.New("simulated full disk")}

type diskRecord struct {
	partition model.PartitionID
	header    replica.Header
	entry     *entry
	isCorrupt bool
}

// disk holds the synced data of a node.
type disk struct {
	// records is keyed by WAL position.
	records  map[uint64]diskRecord
	position uint64
	states   map[model.PartitionID]replica.State
	notices  []*replica.Notice
	identity replica.DiskIdentity
	// walIdentity stands for the inode of the WAL, which a copy of the files changes and an image of the device keeps.
	walIdentity string
	// readErrorsUntil is the time until which every read of a record fails.
	readErrorsUntil time.Duration
}

func newDisk() *disk {
	return &disk{records: map[uint64]diskRecord{}, position: 1, states: map[model.PartitionID]replica.State{}, walIdentity: "wal"}
}

func (d *disk) takeImage() *disk {
	image := *d
	image.records = maps.Clone(d.records)
	image.states = maps.Clone(d.states)
	image.notices = slices.Clone(d.notices)
	return &image
}

func (d *disk) copyFiles() *disk {
	copied := d.takeImage()
	copied.walIdentity += "-copy"
	return copied
}

func (d *disk) getPositions() []uint64 { return slices.Sorted(maps.Keys(d.records)) }

// getPartitions returns the partitions of which the disk holds anything.
func (d *disk) getPartitions() []model.PartitionID {
	partitions := slices.Collect(maps.Keys(d.states))
	for _, record := range d.records {
		partitions = append(partitions, record.partition)
	}
	for _, notice := range d.notices {
		partitions = append(partitions, notice.Object.Partition)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

func (d *disk) getLowerBounds() ring.VersionLowerBounds {
	lowerBounds := ring.VersionLowerBounds{Source: "the disk", RingVersion: d.identity.RingVersion, PartitionID: slices.Max(append(d.getPartitions(), 0))}
	for _, start := range d.identity.Proof.StartPositions {
		lowerBounds.Generation = start.Generation
	}
	return lowerBounds
}

// hasCaughtUp reports whether the disk durably holds everything that its replica of partition has voted for.
func (d *disk) hasCaughtUp(partition model.PartitionID) bool {
	return d.identity.WALIdentity == d.walIdentity && d.states[partition].CaughtUpEpoch == d.identity.Proof.Epoch
}

func (d *disk) hasRecord(isSelected func(diskRecord) bool) bool {
	for _, record := range d.records {
		if isSelected(record) {
			return true
		}
	}
	return false
}

// hasCopy reports whether the disk holds e for the partition that has acknowledged it.
func (d *disk) hasCopy(e *entry) bool {
	return d.hasRecord(func(record diskRecord) bool { return record.entry == e && record.partition == e.partition.ID })
}

func (d *disk) hasCorruptRecord() bool {
	return d.hasRecord(func(record diskRecord) bool { return record.isCorrupt })
}

func (d *disk) corruptRecord(position uint64) {
	record := d.records[position]
	record.isCorrupt = true
	d.records[position] = record
}

// writeDisk applies a write after a delay, and calls done after another. A crash before the first loses the write.
func (n *node) writeDisk(write func(), done func(error)) {
	w, maxLatency := n.world, 5*time.Millisecond
	if w.now < w.slowDiskUntil[n.host] {
		maxLatency = 3 * time.Second
	}
	w.schedule(n.process, w.extraDiskDelays[n.host]+w.drawDuration(0, maxLatency), func() {
		var err error
		if w.now < w.fullDiskUntil[n.host] {
			err = errDiskFull
		} else {
			write()
		}
		w.schedule(n.process, w.drawDuration(0, maxLatency), func() { done(err) })
	})
}
