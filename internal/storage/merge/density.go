package merge

import (
	"bytes"

	"ringlog/internal/model"
)

// A part of records has a few seconds of all streams, and a part of sections a longer time of a few. The first repeats the labels of
// quiet streams in many objects, and leaves quiet services too few lines for columns. A tenant that consists of those takes up to
// 13% more space, and each search of such a service opens more objects. That outweighs the cost of level 0.

const (
	// A stream with fewer than minDenseEntries in a part is sparse, and so is a service with less than
	// Budget.RoundPartBytes / maxDenseServices.
	minDenseEntries  = 8
	maxDenseServices = 16
	// sparsePartBytesPerEntry lowers minDenseEntries for parts that could not hold as many.
	sparsePartBytesPerEntry = 256
	// maxSparseShare is the share of sparse entries that costs about 3% of space.
	maxSparseShare = 0.2
)

// sparseCounter counts the entries of the groups, streams or services, whose weight is below a minimum. The zero value is valid.
type sparseCounter struct {
	// key, weight and entryCount describe the last group. earlierCount is the result for the others.
	key                              []byte
	weight, entryCount, earlierCount int64
}

// addEntries takes the groups in order, and returns the count so far.
func (c *sparseCounter) addEntries(key []byte, entryCount, weight, minWeight int64) int64 {
	if !bytes.Equal(key, c.key) {
		*c = sparseCounter{key: append(c.key[:0], key...), earlierCount: c.earlierCount + c.entryCount}
	}
	c.weight, c.entryCount = c.weight+weight, c.entryCount+entryCount
	if c.weight >= minWeight {
		c.entryCount = 0
	}
	return c.earlierCount + c.entryCount
}

// densityMeter computes Output.SparseEntryCount. The zero value is valid.
type densityMeter struct{ streams, services sparseCounter }

// addRun takes the runs of a merge, and returns the count so far.
func (m *densityMeter) addRun(run model.Run, budget *Budget) int64 {
	count, lineBytes := int64(len(run.Entries)), int64(0)
	for index := range run.Entries {
		lineBytes += int64(len(run.Entries[index].Line))
	}
	return max(m.streams.addEntries(run.Key, count, count, min(minDenseEntries, budget.RoundPartBytes/sparsePartBytesPerEntry)),
		m.services.addEntries(GetServicePrefix(run.Key), count, lineBytes, budget.RoundPartBytes/maxDenseServices))
}

// IsSparse reports whether parts by key range would have stored the output of a round of records clearly better.
func (o *Output) IsSparse() bool {
	var entryCount int64
	for index := range o.Objects {
		entryCount += o.Objects[index].Section.EntryCount
	}
	return float64(o.SparseEntryCount) > maxSparseShare*float64(entryCount+o.DuplicateCount)
}
