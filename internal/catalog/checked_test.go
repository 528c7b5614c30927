package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// entryTracker runs writers that obey the contract of Change, and records which of their objects have one entry.
type entryTracker struct {
	t        *testing.T
	store    *Store
	hasEntry map[ObjectID]bool
}

func newEntryTracker(t *testing.T, limits PageLimits) entryTracker {
	return entryTracker{t, newTestStore(buckettest.NewMemory(), limits), map[ObjectID]bool{}}
}

func (e entryTracker) listObjects() []Object {
	objects, err := beginTransaction(e.t, e.store).ListObjects(e.t.Context(), model.AllTime)
	require.NoError(e.t, err)
	return objects
}

func (e entryTracker) containsEntry(objects []Object) bool {
	return slices.ContainsFunc(objects, func(object Object) bool { return e.hasEntry[object.ID] })
}

// beginWriter returns a transaction, and whether its checked objects other than inputs have the entry.
func (e entryTracker) beginWriter(inputs []Object) (_ *Transaction, hasCheckedCopy bool) {
	transaction := beginTransaction(e.t, e.store)
	checked, err := transaction.ListCheckedObjects(e.t.Context(), model.AllTime, inputs)
	require.NoError(e.t, err)
	return transaction, e.containsEntry(checked)
}

// startMerge uploads a merge of inputs, which with addsEntry also has a new copy of the entry. commit returns the listed
// output, or the zero Object if it is superseded.
func (e entryTracker) startMerge(addsEntry bool, inputs ...Object) (commit func() Object) {
	transaction, hasCheckedCopy := e.beginWriter(inputs)
	output := uploadObject(e.t, transaction, model.TimeRange{Min: 1, Max: 2})
	output.IsChecked, e.hasEntry[output.ID] = true, (addsEntry || e.containsEntry(inputs)) && !hasCheckedCopy
	return func() Object {
		if _, err := transaction.Commit(e.t.Context(), Change{Add: []Object{output}, Remove: inputs}); !errors.Is(err, ErrSuperseded) {
			require.NoError(e.t, err)
			objects := e.listObjects()
			return objects[slices.IndexFunc(objects, func(object Object) bool { return object.ID == output.ID })]
		}
		return Object{}
	}
}

// startRecheck probes the unchecked object. commit sets its IsChecked, unless it has a checked copy of the entry.
func (e entryTracker) startRecheck(object Object) (commit func() Object) {
	transaction, hasCheckedCopy := e.beginWriter(nil)
	return func() Object {
		if !hasCheckedCopy || !e.hasEntry[object.ID] {
			if _, err := transaction.commitChecks(e.t.Context(), []Object{object}); !errors.Is(err, ErrSuperseded) {
				require.NoError(e.t, err)
			}
		}
		return object
	}
}

func TestT32MergesDoNotOmitEachOthersCopy(t *testing.T) {
	for _, limits := range []PageLimits{{}, {RootObjects: 2, LeafObjects: 2, Children: 2}} {
		e := newEntryTracker(t, limits)
		commitX, commitY := e.startMerge(true), e.startMerge(false)
		c := e.startMerge(true)()
		y, x := commitY(), commitX()
		commitMergeOfX, commitMergeOfC := e.startMerge(false, x), e.startMerge(false, c, y)
		e.startMerge(false)()
		uncheckedC := commitMergeOfC()
		e.startRecheck(x)()
		e.startMerge(false, uncheckedC)()
		commitMergeOfX()
		if objects := e.listObjects(); !e.containsEntry(objects) {
			t.Errorf("with the page limits %+v, none of the %d listed objects has the entry", limits, len(objects))
		}
	}
}

// commitChecks is how a node of cluster version 2 sets IsChecked without a merge.
// objects are unchecked objects of the transaction's manifest,
// and share no entry with each other or with its checked objects.
func (t *Transaction) commitChecks(ctx context.Context, objects []Object) (obsoleteKeys []string, err error) {
	change := Change{Add: slices.SortedFunc(slices.Values(objects), compareObjects)}
	change.Remove = slices.Clone(change.Add)
	for index := range change.Add {
		change.Add[index].IsChecked = true
	}
	base, err := t.refreshBase(ctx)
	if err != nil {
		return nil, err
	}
	_, err = base.update(ctx, func(current *Manifest, _ bool) (next *root, err error) {
		added, unchecked, err := current.uncheckConflicts(ctx, change, t.Version())
		if err != nil || len(unchecked) > 0 {
			// The conflict may be an earlier attempt that has applied, and a listed object must never lose IsChecked.
			return nil, cmp.Or(err, ErrSuperseded)
		}
		next, obsoleteKeys, err = current.applyChange(ctx, Change{Add: added, Remove: change.Remove})
		return next, err
	})
	if err != nil {
		return nil, err
	}
	return obsoleteKeys, nil
}
