package migration

import "errors"

var (
	errNewestFirst = errors.New("the rows are newest first, so the lines of a stream with equal timestamps would be stored in reverse; " +
		"use 'ringlog export', or 'ringlog query --direction forward'")
	errUnknownDirection = errors.New("the timestamps do not show whether the rows are oldest first, " +
		"so the lines of a stream with equal timestamps could be stored in reverse; use 'ringlog export'")
)

// directionDetector recognizes rows of a backward query whose order matters. Concatenated results have some steps in the other
// direction, so the majority decides.
type directionDetector struct {
	// forwardStepCount is the number of increases of the timestamp, minus that of its decreases.
	forwardStepCount int
	timestamp        int64
	// entryHashes has the hash of the last entry with timestamp, by the hash of its stream.
	entryHashes map[uint64]uint64
	// hasTies is set once a stream has different entries with one timestamp.
	hasTies bool
}

func (d *directionDetector) addEntry(entry *importedEntry) {
	switch {
	case d.entryHashes == nil:
		d.entryHashes = map[uint64]uint64{}
	case entry.timestamp > d.timestamp:
		d.forwardStepCount++
		clear(d.entryHashes)
	case entry.timestamp < d.timestamp:
		d.forwardStepCount--
		clear(d.entryHashes)
	}
	previousHash, isTie := d.entryHashes[entry.stream.hash]
	d.hasTies = d.hasTies || isTie && previousHash != entry.hash
	d.timestamp, d.entryHashes[entry.stream.hash] = entry.timestamp, entry.hash
}

// checkPrefix checks the rows so far, and checkEnd all rows.
func (d *directionDetector) checkPrefix() error {
	if d.hasTies && d.forwardStepCount < 0 {
		return errNewestFirst
	}
	return nil
}

func (d *directionDetector) checkEnd() error {
	if d.hasTies && d.forwardStepCount == 0 {
		return errUnknownDirection
	}
	return d.checkPrefix()
}
