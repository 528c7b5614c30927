package audit

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/require"
	"ringlog/internal/wait"
)

func newTestLog() (*Log, *buckettest.Memory, *bytes.Buffer) {
	objects, output := buckettest.NewMemory(), new(bytes.Buffer)
	logger := slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelError}))
	return New(Config{NodeID: "node", Bucket: objects, Now: time.Now, Logger: logger}), objects, output
}

// readActions returns the stored actions that the URL query selects.
func readActions(t *testing.T, log *Log, query string) (actions []string) {
	t.Helper()
	parameters, _ := url.ParseQuery(query)
	selected, selectionErr := parseSelection(parameters, time.Now())
	entries, err := log.readSelection(t.Context(), selected)
	if err := errors.Join(selectionErr, err); err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		actions = append(actions, entry.Action)
	}
	return actions
}

func TestEntriesAreStoredOnceThroughLostRepliesAndAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, objects, _ := newTestLog()
		ctx, stop := context.WithCancel(t.Context())
		go func() { _ = log.Run(ctx) }()
		checkActions := func(query string, expected ...string) {
			t.Helper()
			if actual := readActions(t, log, query); !slices.Equal(expected, actual) {
				t.Errorf("%q: expected %q, actual %q", query, expected, actual)
			}
		}
		objects.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if err := apply(); err != nil || operation != bucket.OperationPutIf {
				return err
			}
			return errors.New("injected fault")
		})
		log.AddEntry(ctx, Entry{Action: "first", Actor: "a", DetailsByTenant: map[string]string{"acme2": ""}}, true)
		time.Sleep(2 * operatorSaveDelay)
		checkActions("", "first")
		log.AddEntry(ctx, Entry{Action: "second", Tenant: "acme"}, false)
		time.Sleep(day)
		log.AddEntry(ctx, Entry{Action: "third", Tenant: "acme2"}, false)
		objects.SetHook(nil)
		stop()
		synctest.Wait()
		const all = "start=2000-01-01T00:00:00Z"
		checkActions(all, "first", "second", "third")
		checkActions(all+"&tenant=acme", "second")
		checkActions(all+"&tenant=acme2", "first", "third")
		checkActions(all+"&actor=a", "first")
		checkActions("start=2000-01-01T00:00:01Z&end=2000-01-01T19:00:02-05:00", "second")
		checkActions("start=2000-01-01T19:00:02-05:00", "third")
	})
}

func TestOneTenantCannotDisplaceTheEntriesOfOthers(t *testing.T) {
	log, _, output := newTestLog()
	const floodCount = 2 * maxPendingBytes / maxTextBytes
	for range floodCount {
		log.AddEntry(t.Context(), Entry{Tenant: "flood", Action: strings.Repeat("x", 2*maxTextBytes)}, false)
	}
	log.AddEntry(t.Context(), Entry{Tenant: "flood", Actor: "kept"}, true)
	log.AddEntry(t.Context(), Entry{Tenant: "acme", Actor: "kept"}, false)
	if err := log.SaveEntries(t.Context()); err != nil {
		t.Fatal(err)
	}
	keptCount, storedCount := len(readActions(t, log, "actor=kept")), len(readActions(t, log, ""))
	loggedCount, omittedCount := strings.Count(output.String(), "msg=audit"), strings.Count(output.String(), "omitted_from_bucket")
	if keptCount != 2 || omittedCount == 0 || loggedCount != floodCount+2 || storedCount+omittedCount != loggedCount {
		t.Errorf("kept %d of 2 entries; stored %d, omitted %d and logged %d of %d", keptCount, storedCount, omittedCount, loggedCount, floodCount+2)
	}
}

func TestInvalidSelectionIsRefused(t *testing.T) {
	for _, query := range []string{"tenant=", "actor=a&actor=b", "start=yesterday", "end=1", "start=0001-01-01T00:00:00Z", "start=9999-01-01T00:00:00Z"} {
		parameters, _ := url.ParseQuery(query)
		if _, err := parseSelection(parameters, time.Now()); err == nil {
			t.Errorf("%q was accepted", query)
		}
	}
}

func TestObjectMatchesItsGoldenFile(t *testing.T) {
	entries := []Entry{{time.Unix(1, 2).UTC(), "node", "token:1", "127.0.0.1:2", "acme", "PATCH /admin/tenants/acme", "retention=1d", map[string]string{"a": "b"}, 409}}
	goldentest.RequireCodec(t, "v1.audit", entries, func(value []Entry) ([]byte, error) { return entriesCodec.Encode(value, 1) },
		func(data []byte) ([]Entry, error) {
			value, _, err := entriesCodec.Decode(data)
			return value, err
		})
}

func TestSavesOfOneMinuteShareAnObjectThatADelayedPUTCannotShorten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, objects, _ := newTestLog()
		var delayedPUTs []func() error
		objects.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation == bucket.OperationPutIf {
				delayedPUTs = append(delayedPUTs, apply)
			}
			return apply()
		})
		const entryCount = 120
		for range entryCount {
			log.AddEntry(t.Context(), Entry{Tenant: "acme"}, false)
			require.NoError(t, log.SaveEntries(t.Context()))
			time.Sleep(time.Second)
		}
		_ = delayedPUTs[0]()
		require.Equal(t, entryCount, len(readActions(t, log, "")))
		require.Equal(t, 2, len(require.Value(ListKeys(t.Context(), objects))))
	})
}

func TestSavesDoNotRefillTheQuotaOfATenant(t *testing.T) {
	log, _, _ := newTestLog()
	for index := 0; log.AddEntry(t.Context(), Entry{Tenant: "flood", Action: strings.Repeat("x", maxTextBytes)}, false); index++ {
		if require.NoError(t, log.SaveEntries(t.Context())); index > maxTenantPendingBytes/maxTextBytes {
			t.Fatalf("%d entries were accepted", index)
		}
	}
}

func TestRunRefillsTheQuotaOfATenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _, _ := newTestLog()
		go func() { _ = log.Run(t.Context()) }()
		entry := Entry{Tenant: "flood", Action: strings.Repeat("x", maxTextBytes)}
		for isQueued := true; isQueued; {
			isQueued = log.AddEntry(t.Context(), entry, false)
		}
		time.Sleep(saveInterval + 2*operatorSaveDelay)
		require.Equal(t, true, log.AddEntry(t.Context(), entry, false))
	})
}

func TestSaveOutlastsTheTimeoutOfItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, objects, _ := newTestLog()
		objects.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, apply func() error) error {
			err := apply()
			if !wait.Sleep(ctx, 550*time.Millisecond) {
				return ctx.Err()
			}
			return err
		})
		saveEntry := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			log.AddEntry(ctx, Entry{Tenant: "acme"}, false)
			return log.SaveEntries(ctx)
		}
		// The second call times out after its PUT is applied.
		for range 2 {
			go func() { _ = saveEntry() }()
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		require.NoError(t, saveEntry())
		objects.SetHook(nil)
		require.Equal(t, 3, len(readActions(t, log, "")))
	})
}

// addEntriesDuringStalledPuts adds two entries, each with a timeout of 1 s. The PUTs that begin within stallDuration get no response.
func addEntriesDuringStalledPuts(t *testing.T, log *Log, objects *buckettest.Memory, stallDuration time.Duration) (lastErr error) {
	startTime := time.Now()
	objects.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, apply func() error) error {
		if time.Since(startTime) <= stallDuration {
			<-ctx.Done()
			return ctx.Err()
		}
		return apply()
	})
	for _, action := range []string{"first", "second"} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		log.AddEntry(ctx, Entry{Tenant: "acme", Action: action}, false)
		lastErr = log.SaveEntries(ctx)
		cancel()
	}
	return lastErr
}

func TestStopSavesTheEntriesBehindAStalledPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, objects, _ := newTestLog()
		_ = addEntriesDuringStalledPuts(t, log, objects, 5*time.Second)
		// The detached save starts no attempt between 3.5 s and 7.5 s.
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, log.Run(ctx))
		actions := readActions(t, log, "")
		time.Sleep(detachedSaveTimeout)
		require.Equal(t, []string{"first", "second"}, actions)
	})
}

func TestStalledPutDoesNotDelayLaterSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, objects, _ := newTestLog()
		require.NoError(t, addEntriesDuringStalledPuts(t, log, objects, 0))
		require.Equal(t, []string{"first", "second"}, readActions(t, log, ""))
	})
}

func TestFailedAttemptDoesNotCancelASlowPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, objects, _ := newTestLog()
		startTime := time.Now()
		objects.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, apply func() error) error {
			if time.Now().After(startTime) {
				return bucket.ErrRejected
			}
			time.Sleep(2 * time.Second)
			if err := ctx.Err(); err != nil {
				return err
			}
			return apply()
		})
		written := newBatches([]Entry{{Time: startTime, Action: "first"}}, batch{})[0]
		require.NoError(t, written.writeEntries(t.Context(), objects))
		objects.SetHook(nil)
		require.Equal(t, []string{"first"}, readActions(t, log, ""))
	})
}

func TestSaveBesideAStalledPutFollowsTheEndOfRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, objects, _ := newTestLog()
		startTime := time.Now()
		refusalEnd := startTime.Add(9 * firstHedgeDelay)
		objects.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, apply func() error) error {
			switch {
			case time.Now().Equal(startTime):
				<-ctx.Done()
				return ctx.Err()
			case time.Now().Before(refusalEnd):
				return bucket.ErrRejected
			}
			return apply()
		})
		written := newBatches([]Entry{{Time: startTime, Action: "first"}}, batch{})[0]
		require.NoError(t, written.writeEntries(t.Context(), objects))
		require.Equal(t, true, time.Since(refusalEnd) <= firstHedgeDelay)
	})
}

func TestSaveEndsIfEachPutFailsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, objects, _ := newTestLog()
		objects.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, _ func() error) error {
			wait.Sleep(ctx, 2*time.Second)
			return bucket.ErrRejected
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		written := newBatches([]Entry{{Time: time.Now(), Action: "first"}}, batch{})[0]
		require.Equal(t, true, errors.Is(written.writeEntries(ctx, objects), bucket.ErrRejected))
	})
}

func TestStalledPutAfterSlowRefusalsDoesNotDelayTheSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, objects, _ := newTestLog()
		refusalEnd := time.Now().Add(9 * firstHedgeDelay)
		stallEnd := refusalEnd.Add(3 * firstHedgeDelay)
		objects.SetHook(func(ctx context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation != bucket.OperationPutIf || time.Now().After(stallEnd) {
				return apply()
			}
			delay := firstHedgeDelay
			if time.Now().After(refusalEnd) {
				delay = time.Minute
			}
			wait.Sleep(ctx, delay)
			return bucket.ErrRejected
		})
		written := newBatches([]Entry{{Time: time.Now(), Action: "first"}}, batch{})[0]
		require.NoError(t, written.writeEntries(t.Context(), objects))
		require.Equal(t, true, time.Since(stallEnd) < 10*firstHedgeDelay)
	})
}
