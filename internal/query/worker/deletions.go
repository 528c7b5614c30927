package worker

import (
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// HasDeletions reports whether the object with objectKey may hold a deleted entry with a timestamp in timeRange. If so, only
// NewScanner and NewIterator may answer for that range, and their results must not be cached.
func (t *Task) HasDeletions(objectKey string, timeRange model.TimeRange) bool {
	return t.header.Deletions.Overlaps(timeRange) && !t.purgedObjects[objectKey]
}

// compileDeletions runs in the task's CPU slot, before a handler can modify t.Sections.
func (t *Task) compileDeletions() (err error) {
	if len(t.header.Deletions) == 0 || t.exclusions != nil {
		return nil
	}
	t.purgedObjects = make(map[string]bool, len(t.header.PurgedSections))
	for _, index := range t.header.PurgedSections {
		if index < 0 || index >= len(t.Sections) {
			return status.Errorf(status.InvalidArgument, "a task of %d sections names the purged section %d", len(t.Sections), index)
		}
		t.purgedObjects[t.Sections[index].Key] = true
	}
	t.exclusions, err = logql.CompileDeletions(t.header.Deletions)
	return err
}
