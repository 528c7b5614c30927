package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
)

// The builder's PUT hangs, while the replica that has offered the record still reaches the bucket.
func TestRecordsOfAStalledRoundAreFlushed(t *testing.T) {
	s := newConfiguredTrap(t, 3, func(w *world) {
		w.policy.FlushAge, w.policy.OfferAge, w.largeRecordRate, w.roundPartBytes = time.Minute, time.Second, 1, 1<<20
		w.extraStorageTimeout = time.Hour // The transport does not end a call to a healthy node.
	})
	s.writeEntry(s.client, s.partition)
	stalledHost := -1
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if stalledHost < 0 && operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
			stalledHost = s.current.owner.host
		}
		if s.current.owner.host == stalledHost {
			s.sleep(time.Hour)
		}
		return apply()
	}
	s.require("a builder has started its upload", s.runUntil(10*time.Second, func() bool { return stalledHost >= 0 }))
	s.require("the entry is in the bucket within the flush interval",
		s.runUntil(s.policy.FlushAge-time.Second, func() bool { return s.entries[0].isUploaded || s.entries[0].isCommitted }))
}
