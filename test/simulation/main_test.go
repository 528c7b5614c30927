package simulation

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"ringlog/internal/version"
)

// panicHandler receives the panics that package recovery has turned into errors, and raises them again. Otherwise a bug
// would look like an injected fault, and a task would survive its taskStopped.
type panicHandler struct{ slog.Handler }

func (h panicHandler) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if attribute.Key != "panic" {
			continue
		}
		if value := attribute.Value.Any(); value == (taskStopped{}) {
			panic(value)
		}
		panic(fmt.Sprint(record.Message, ": ", attribute.Value))
	}
	return h.Handler.Handle(ctx, record)
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(panicHandler{slog.NewTextHandler(os.Stderr, nil)}))
	version.Supported = laterRelease
	if flag.Parse(); testing.Short() {
		*seedCount = max(*seedCount/30, 1)
	}
	os.Exit(m.Run())
}
