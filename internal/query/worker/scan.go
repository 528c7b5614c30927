package worker

import "ringlog/internal/block"

// Every scan and merge of a query starts in this file, so a rule that hides stored entries from all queries belongs here.
// The linter forbids block.NewScanner and block.Merge in other query code. Answers from label indexes, summaries and
// cached match lists need no scan, so such a rule must also disable those.

// NewScanner is block.NewScanner for the sources of the task. The caller must call Close.
func (t *Task) NewScanner(options block.ScanOptions) *block.Scanner {
	options.LineCache = t.newLineCache()
	return block.NewScanner(options)
}

// NewIterator is block.Merge for the sources of the task. The caller must call Close.
func (t *Task) NewIterator(sources []block.Source, options block.ScanOptions) *block.Iterator {
	return block.Merge(sources, options)
}
