package verify

import (
	"errors"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/storage/merge"
)

// maxReportedKeys bounds each list in a Report.
const maxReportedKeys = 1000

// Report is the result of Run.
type Report struct {
	TenantCount int64 `json:"tenant_count"`
	// ObjectCount and StoredBytes count the live data objects: those in a manifest, and unpublished level-0 objects.
	ObjectCount int64 `json:"object_count"`
	StoredBytes int64 `json:"stored_bytes"`
	// Level0ObjectCount is the part of ObjectCount that is not published yet.
	Level0ObjectCount int64 `json:"level0_object_count"`
	// StoredEntries counts every copy of an entry in the live objects, and DistinctEntries each identity once.
	StoredEntries   int64 `json:"stored_entries"`
	DistinctEntries int64 `json:"distinct_entries"`
	// RawBytes is the size of the lines and structured metadata of the distinct entries.
	RawBytes int64 `json:"raw_bytes"`
	// UnreferencedCount and UnreferencedBytes count the objects that await deletion or are being written.
	UnreferencedCount int64    `json:"unreferenced_count"`
	UnreferencedBytes int64    `json:"unreferenced_bytes"`
	UnreferencedKeys  []string `json:"unreferenced_keys"`
	// ProblemCount counts missing, corrupt and unreadable objects. It is 0 for an intact bucket.
	ProblemCount int64    `json:"problem_count"`
	Problems     []string `json:"problems"`
	// Limitations describes the losses that this verification could not have found.
	Limitations []string `json:"limitations,omitempty"`
}

// limitationsWithoutReplicas applies if Options.ExpectedLevel0 is nil.
var limitationsWithoutReplicas = []string{
	"A lost level-0 object that only a running or killed node knows of. A verification through a node finds it.",
	"Acknowledged lines that are not flushed yet.",
	"Whether a copy of a bucket is complete, or objects were set back together with their version markers.",
}

func (r *Report) addProblem(err error) {
	r.ProblemCount++
	r.Problems = appendBounded(r.Problems, err.Error())
}

func (r *Report) addUnreferenced(info bucket.ObjectInfo) {
	r.UnreferencedBytes += info.Size
	r.UnreferencedCount++
	r.UnreferencedKeys = appendBounded(r.UnreferencedKeys, info.Key)
}

// rangeResult is the outcome of verifying one time range of a tenant. It is discarded if the range is repeated.
type rangeResult struct {
	objectCount, storedBytes int64
	counts                   merge.Counts
	problems                 []error
}

func (r *rangeResult) hasMissingObject() bool {
	return errors.Is(errors.Join(r.problems...), bucket.ErrNotFound)
}

// removeMissingObjects removes the problems that report the absence of one of keys, and reports whether there was one.
func (r *rangeResult) removeMissingObjects(keys map[string]bool) bool {
	previousCount := len(r.problems)
	r.problems = slices.DeleteFunc(r.problems, func(problem error) bool {
		words := strings.FieldsFunc(problem.Error(), func(character rune) bool { return strings.ContainsRune(" :,\"\n", character) })
		return errors.Is(problem, bucket.ErrNotFound) && slices.ContainsFunc(words, func(word string) bool { return keys[word] })
	})
	return len(r.problems) < previousCount
}

func (r *Report) addRange(result *rangeResult) {
	r.ObjectCount += result.objectCount
	r.StoredBytes += result.storedBytes
	r.StoredEntries += result.counts.StoredEntries
	r.DistinctEntries += result.counts.DistinctEntries
	r.RawBytes += result.counts.RawBytes
	for _, err := range result.problems {
		r.addProblem(err)
	}
}

func (r *Report) addReport(other Report) {
	r.TenantCount += other.TenantCount
	r.Level0ObjectCount += other.Level0ObjectCount
	r.addRange(&rangeResult{
		objectCount: other.ObjectCount, storedBytes: other.StoredBytes,
		counts: merge.Counts{StoredEntries: other.StoredEntries, DistinctEntries: other.DistinctEntries, RawBytes: other.RawBytes},
	})
	r.UnreferencedCount += other.UnreferencedCount
	r.UnreferencedBytes += other.UnreferencedBytes
	r.UnreferencedKeys = appendBounded(r.UnreferencedKeys, other.UnreferencedKeys...)
	r.ProblemCount += other.ProblemCount
	r.Problems = appendBounded(r.Problems, other.Problems...)
}

// appendBounded appends items to list, up to a length of maxReportedKeys.
func appendBounded(list []string, items ...string) []string {
	return append(list, items[:min(len(items), maxReportedKeys-len(list))]...)
}
