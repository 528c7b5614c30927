package buckettest

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/status"
)

// RepeatRequests returns the Hook of a proxy that sends each selected request twice and passes on the second reply.
// A conditional PUT that applies is therefore answered with bucket.ErrConditionFailed. A nil isSelected selects all.
func RepeatRequests(isSelected func(operation bucket.Operation, key string) bool) Hook {
	return func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if isSelected == nil || isSelected(operation, key) {
			_ = apply() // The proxy discards the first reply.
		}
		return apply()
	}
}

// ThrottleWrites returns the Hook of an object store that accepts one write to a key in each bucket.ThrottleDelay of
// the clock now.
func ThrottleWrites(now func() time.Time) Hook {
	var mutex sync.Mutex
	writeTimes := map[string]time.Time{}
	return func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation != bucket.OperationPut && operation != bucket.OperationPutIf {
			return apply()
		}
		mutex.Lock()
		defer mutex.Unlock()
		if writeTime, exists := writeTimes[key]; exists && now().Sub(writeTime) < bucket.ThrottleDelay {
			return &status.Error{Code: status.Unavailable, Cause: bucket.ErrThrottled}
		}
		err := apply()
		if err == nil {
			writeTimes[key] = now()
		}
		return err
	}
}
