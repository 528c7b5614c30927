package distributor

import (
	"context"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/status"
)

// A push that outlasts pushTimeout by minPause shows that the process was paused.
const minPause = time.Second

// repeatAfterPause calls store, and calls it once more if a pause of the process made it time out. A longer timeout would not
// do, because the push needs a new arrival time. An OTLP push is not repeated: its entries may take their timestamps from
// that time, and would be stored twice.
func repeatAfterPause(ctx context.Context, format push.Format, store func() (push.Rejection, error)) (push.Rejection, error) {
	start := time.Now()
	rejection, err := store()
	hasOwnTimestamps := format == push.LokiProtobuf || format == push.LokiJSON
	if err == nil || status.GetCode(err) != status.Unavailable || time.Since(start) < pushTimeout+minPause || ctx.Err() != nil || !hasOwnTimestamps {
		return rejection, err
	}
	if rejection, repeatError := store(); repeatError == nil {
		return rejection, nil
	}
	// Only the first error admits that entries may be stored.
	return push.Rejection{}, err
}
