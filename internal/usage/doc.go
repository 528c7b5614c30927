// Package usage records the bytes that each tenant ingests, stores, scans and has refused on each UTC day.
//
// The write path does not count ingested bytes: a counter there would be lost in a crash, and could not recognize a resent
// push. Instead, a sample publishes all acknowledged lines, and measures each tenant's running total of distinct bytes from
// its manifest. A day's ingestion is the growth of that total, so the next sample corrects the error of an earlier one.
//
// Each day has one versioned document. A sample updates the latest one, and the first sample after midnight makes it final. A
// final document never changes, and is the only source of its successor's starting totals, so concurrent samplers cannot
// count a byte on two days.
//
// Scanned and refused bytes leave no trace in the stored data. Each process counts them, and saves its sums periodically.
package usage
