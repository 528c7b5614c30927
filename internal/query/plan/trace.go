package plan

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/wire"
)

// maxTracedSteps bounds the log record of a query with many cells.
const maxTracedSteps = 32

// trace holds the steps of a query for the debug log. A nil *trace records nothing. It is safe for concurrent use.
type trace struct {
	startTime time.Time
	mutex     sync.Mutex
	steps     []string
}

// newTrace returns nil if logger discards debug records.
func newTrace(ctx context.Context, logger *slog.Logger) *trace {
	if !logger.Enabled(ctx, slog.LevelDebug) {
		return nil
	}
	return &trace{startTime: time.Now()}
}

// addStep records a step that began at startTime and ends now.
func (t *trace) addStep(startTime time.Time, format string, arguments ...any) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.steps) < maxTracedSteps {
		interval := fmt.Sprintf("%d-%dms ", startTime.Sub(t.startTime).Milliseconds(), time.Since(t.startTime).Milliseconds())
		t.steps = append(t.steps, interval+fmt.Sprintf(format, arguments...))
	}
}

// LogValue implements slog.LogValuer.
func (t *trace) LogValue() slog.Value {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slog.StringValue(strings.Join(t.steps, "; "))
}

// taskTiming says where a task spent its time. duration includes the network.
type taskTiming struct {
	node       model.NodeID
	duration   time.Duration
	statistics wire.Statistics
}

func (t taskTiming) String() string {
	return fmt.Sprintf("%s call=%dms worker=%dms queued=%dms reads=%d", t.node, t.duration.Milliseconds(),
		t.statistics.ExecutionTime.Milliseconds(), t.statistics.QueueTime.Milliseconds(), t.statistics.BucketRequests)
}
