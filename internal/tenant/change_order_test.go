package tenant

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// newRequestContext returns the context of a request that store accepts now.
func newRequestContext(t *testing.T, store *Store) context.Context {
	requireNoError(t, store.Refresh(t.Context()))
	return WithBaseVersion(t.Context(), store.GetVersion())
}

func TestLateForwardedChangeCannotUndoALaterOne(t *testing.T) {
	senderFailures := map[string]func(cancel func()) error{
		"timeout":      func(func()) error { return context.DeadlineExceeded },
		"cancellation": func(cancel func()) error { cancel(); return context.Canceled },
		"crash":        func(func()) error { runtime.Goexit(); return nil },
	}
	for name, failSender := range senderFailures {
		// The last sequence alters nothing unless the sender has committed the change.
		for _, laterRetentions := range [][]Duration{{day, 60 * day}, {day, 2 * day, 90 * day}, {90 * day}} {
			t.Run(fmt.Sprint(name, laterRetentions), func(t *testing.T) {
				objects := buckettest.NewMemory()
				owner, store := newTestCommitter(t, objects)
				sender, _ := newTestCommitter(t, objects)
				requireNoError(t, owner.MergeOverrides(t.Context(), Sections{"acme": {Retention: 90 * day}}, true))
				ctx, cancel := context.WithCancel(newRequestContext(t, store))
				defer cancel()
				var delayedRequest []byte
				sender.config.Forward = func(_ context.Context, request []byte) ([]byte, error) {
					delayedRequest = request
					return nil, failSender(cancel)
				}
				var group sync.WaitGroup
				group.Go(func() { _ = sender.MergeOverrides(ctx, Sections{"acme": {Retention: day}}, true) })
				group.Wait()
				requireNoError(t, store.Refresh(t.Context()))
				checkEqual(t, name == "timeout", store.GetOverrides("acme").Retention == day)
				for _, retention := range laterRetentions {
					requireNoError(t, owner.MergeOverrides(newRequestContext(t, store), Sections{"acme": {Retention: retention}}, true))
				}
				_, err := owner.HandleForwardedChange(t.Context(), delayedRequest)
				checkEqual(t, laterRetentions[len(laterRetentions)-1], store.GetOverrides("acme").Retention)
				requireError(t, err, status.PreconditionFailed, "acme/retention")
			})
		}
	}
}

func TestLateChangeOfAnyKindCannotUndoALaterOne(t *testing.T) {
	var committer *Committer
	var store *Store
	type operation func(context.Context) error
	setLimit := func(ctx context.Context) error {
		return committer.MergeOverrides(ctx, Sections{"acme": {MaxLineBytes: 7}}, false)
	}
	unsetLimit := func(ctx context.Context) error {
		return store.UpdateOverrides(ctx, "acme", true, func(Overrides) (Overrides, error) { return Overrides{}, nil })
	}
	setAuthMode := func(mode AuthMode) operation {
		return func(ctx context.Context) error { return store.SetAuthMode(ctx, mode, true) }
	}
	suspendTenant := func(ctx context.Context) error { return store.SuspendTenant(ctx, "acme") }
	resumeTenant := func(ctx context.Context) error { return store.ResumeTenant(ctx, "acme", time.Now()) }
	deleteTenant := func(ctx context.Context) error { return store.DeleteTenant(ctx, "acme", time.Now(), true) }
	var requestID string
	addRequest := func(ctx context.Context) (err error) {
		requestID, err = store.AddDeleteRequest(ctx, "acme", model.Deletion{Query: `{app="web"}`, TimeRange: model.AllTime}, time.Now())
		return err
	}
	cancelRequest := func(ctx context.Context) error {
		return store.CancelDeleteRequest(ctx, "acme", requestID, time.Now(), true)
	}
	// The first operation is accepted before the others, and executed after them.
	for name, operations := range map[string][]operation{
		"set after unset":       {setLimit, unsetLimit},
		"set after delete":      {setLimit, deleteTenant},
		"unset after set":       {unsetLimit, unsetLimit, setLimit},
		"suspend after resume":  {suspendTenant, resumeTenant},
		"resume after suspend":  {resumeTenant, suspendTenant},
		"delete after resume":   {deleteTenant, resumeTenant},
		"authentication mode":   {setAuthMode(AuthHeader), setAuthMode(AuthToken)},
		"delete request cancel": {addRequest, addRequest, cancelRequest},
		"cancel after repeat":   {cancelRequest, addRequest, addRequest},
	} {
		t.Run(name, func(t *testing.T) {
			committer, store = newTestCommitter(t, buckettest.NewMemory())
			lateCtx := newRequestContext(t, store)
			for _, execute := range operations[1:] {
				requireNoError(t, execute(newRequestContext(t, store)))
			}
			version := store.GetVersion()
			requireError(t, operations[0](lateCtx), status.PreconditionFailed, "could undo")
			checkEqual(t, version, store.GetVersion())
			requireNoError(t, operations[0](newRequestContext(t, store)))
		})
	}
}

func TestConcurrentChangesConflictOnlyOnTheValueOfOneKey(t *testing.T) {
	committer, store := newTestCommitter(t, buckettest.NewMemory())
	ctx := newRequestContext(t, store)
	for _, sections := range []Sections{{"acme": {MaxLineBytes: 7}}, {"acme": {MaxLineBytes: 7, MaxQueryBytes: 8}}, {"other": {MaxLineBytes: 9}}} {
		requireNoError(t, committer.MergeOverrides(ctx, sections, false))
	}
	requireError(t, committer.MergeOverrides(ctx, Sections{"acme": {MaxLineBytes: 9}}, false), status.PreconditionFailed, "acme/max_line_bytes")
}

func TestEvictedChangeStillRefusesALateOne(t *testing.T) {
	objects := buckettest.NewMemory()
	committer, store := newTestCommitter(t, objects)
	lateCtx := newRequestContext(t, store)
	requireNoError(t, committer.MergeOverrides(lateCtx, Sections{"acme": {MaxLineBytes: 7}}, false))
	sections := Sections{}
	for index := 0; len(sections) < maxRecordedChanges; index++ {
		if id := fmt.Sprint("other", index); getPageIndex(id) == getPageIndex("acme") {
			sections[ID(id)] = Overrides{MaxLineBytes: 7}
		}
	}
	currentCtx := newRequestContext(t, store)
	requireNoError(t, committer.MergeOverrides(currentCtx, sections, false))
	committer, store = newTestCommitter(t, objects)
	checkEqual(t, maxRecordedChanges, len(store.content.Load().pages[getPageIndex("acme")].Changes.Versions))
	requireError(t, committer.MergeOverrides(lateCtx, Sections{"acme": {MaxLineBytes: 9}}, false), status.PreconditionFailed, "could undo")
	requireNoError(t, committer.MergeOverrides(currentCtx, Sections{"acme": {MaxLineBytes: 9}}, false))
}
