package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
)

// repairLostPage deletes the page of "acme", and returns the Registry that has repaired the settings.
func (s *expiryStore) repairLostPage(t *testing.T) *Registry {
	requireNoError(t, s.bucket.Delete(t.Context(), s.content.Load().root.Value.Pages[getPageIndex("acme")].Key))
	repairer := NewRegistry(s.bucket)
	s.connectRegistry(repairer)
	requireNoError(t, repairer.RepairSettings(t.Context(), true))
	return repairer
}

// runCopier runs the copier of the settings' owner for a few intervals.
func (s *expiryStore) runCopier(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*recordInterval)
	defer cancel()
	s.runExpiryCopier(ctx, new(fakeCluster))
}

// storeDeletion replaces the deletions of "acme", as a longer retention of an earlier release does.
func (s *expiryStore) storeDeletion(t *testing.T, deletion model.Deletion) {
	requireNoError(t, s.update(t.Context(), func(t *transaction) error {
		t.editExpiryState("acme", func(state *expiryState) { state.Deletions = model.Deletions{deletion} })
		return nil
	}))
}

func TestRepairKeepsTheIdentityOfAnImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, original := newExpiryStore(t), newExpiryDeletion(100, 1000)
		s.storeDeletion(t, original)
		requireNoError(t, s.bucket.Put(t.Context(), expiryCopyKey, []byte("corrupt")))
		s.runCopier(t)
		repairer := s.repairLostPage(t)
		checkEqual(t, model.Deletions{original}, repairer.GetExpiryDeletions("acme"))
		checkEqual(t, model.Deletions{original}, repairer.GetDeletions("acme", time.Now))
	})
}

func TestRepairPrefersAPageToAnOlderCopyOfItsDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, first, second := newExpiryStore(t), newExpiryDeletion(100, 1000), newExpiryDeletion(200, 2000)
		s.storeDeletion(t, first)
		s.runCopier(t)
		_, _, err := s.bucket.Get(t.Context(), expiryCopyKey, "")
		requireNoError(t, err)
		s.storeDeletion(t, second)
		requireNoError(t, s.bucket.Delete(t.Context(), rootKey))
		repairer := NewRegistry(s.bucket)
		requireNoError(t, repairer.RepairSettings(t.Context(), true))
		checkEqual(t, model.Deletions{second}, repairer.GetExpiryDeletions("acme"))
	})
}

func TestOwnerReplacesACopyOfLaterSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		requireNoError(t, setAcmeRetention(s.Store, time.Hour))
		later := expiryCopy{SettingsVersion: 100, Expired: map[string]expiryState{"acme": {Deletions: model.Deletions{newExpiryDeletion(100, 1000)}}}}
		data, err := expiryCopyCodec.Encode(later, 1)
		requireNoError(t, errors.Join(err, s.bucket.Put(t.Context(), expiryCopyKey, data)))
		s.runCopier(t)
		checkEqual(t, 0, len(s.repairLostPage(t).GetExpiryDeletions("acme")))
	})
}

func TestUncheckedDeletionIsStoredAsAnEmptyRange(t *testing.T) {
	checked, unchecked := newExpiryDeletion(100, 1000), newExpiryDeletion(200, 2000)
	expected := expiryState{Deletions: model.Deletions{checked}, Unchecked: model.Deletions{unchecked}, MinVersion: 3}
	data, err := json.Marshal(expected)
	requireNoError(t, err)
	var decoded expiryState
	requireNoError(t, json.Unmarshal(data, &decoded))
	checkEqual(t, expected, decoded)

	var previous storedExpiryState
	requireNoError(t, json.Unmarshal(data, &previous))
	checkEqual(t, false, previous.Deletions[1:].Overlaps(model.AllTime))
	placeholder := model.Deletion{Query: noStreamsQuery, TimeRange: unchecked.TimeRange, ArrivalEnd: 1}
	previous.Deletions = append(model.Deletions{placeholder}, previous.Deletions...)
	data, err = json.Marshal(previous)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(data, &decoded))
	checkEqual(t, expected, decoded)

	later := newExpiryDeletion(150, 3000)
	previous.Deletions = append(previous.Deletions, later)
	data, err = json.Marshal(previous)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(data, &decoded))
	checkEqual(t, expiryState{Deletions: model.Deletions{checked, later}, MinVersion: 3}, decoded)
}
