package tenant

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Delete requests are part of the settings, so every node has them in memory, and a missing or older copy is detected (I10).
// The conditional PUT of the root decides between a cancellation and the start of the purge, whatever the nodes' clocks say.

const (
	requestIDLength = 16
	// These bound the encoded requests of a tenant and of a page, and with that the memory of every node.
	maxTenantRequestBytes = 128 << 10
	maxPageRequestBytes   = 1 << 20
	// maxCompiledBytes bounds the memory that a tenant's requests add to each task of its queries.
	maxCompiledBytes = 4 << 20
)

// DeleteRequest is a deletion with its state.
type DeleteRequest struct {
	model.Deletion
	ID              string    `json:"id"`
	Created         time.Time `json:"created"`
	CancelableUntil time.Time `json:"cancelable_until"`
	// IsIrrevocable is set before the first entry is removed.
	IsIrrevocable bool `json:"irrevocable,omitzero"`
	// IsProcessed is set when the entries have left the bucket and all disks.
	IsProcessed bool `json:"processed,omitzero"`
}

func (r DeleteRequest) hasDeletion(deletion model.Deletion) bool {
	return r.Query == deletion.Query && r.TimeRange == deletion.TimeRange
}

// requestList holds the requests of one tenant. It remains when it is empty, because its version must not decrease.
type requestList struct {
	// Version is that of model.DeletionSet.
	Version  uint64          `json:"version"`
	Requests []DeleteRequest `json:"requests,omitempty"`
}

func (c *registryContent) getRequestList(tenant string) requestList {
	return c.pages[getPageIndex(tenant)].Deletions[tenant]
}

func (t *transaction) getNextVersion() uint64 { return t.root.Version + 1 }

func (t *transaction) setRequestList(tenant string, list requestList) {
	t.editPage(getPageIndex(tenant)).Deletions[tenant] = list
}

// GetDeletions returns the deletions of tenant as last read.
func (r *Registry) GetDeletions(tenant string) model.DeletionSet {
	list := r.content.Load().getRequestList(tenant)
	set := model.DeletionSet{Version: list.Version}
	for _, request := range list.Requests {
		set.Deletions = append(set.Deletions, request.Deletion)
	}
	return set
}

// RefreshDeletions returns nil once the result of GetDeletions has at least minVersion.
func (s *Store) RefreshDeletions(ctx context.Context, tenant string, minVersion uint64) error {
	if s.GetDeletions(tenant).Version < minVersion {
		s.waitForRefresh(ctx)
	}
	if version := s.GetDeletions(tenant).Version; version < minVersion {
		return status.Errorf(status.Unavailable, "this node has version %d of the tenant's delete requests, and cannot read version %d from the bucket", version, minVersion)
	}
	return nil
}

// ListDeleteRequests reads the requests of tenant, oldest first. The caller must not modify the result.
func (r *Registry) ListDeleteRequests(ctx context.Context, tenant string) ([]DeleteRequest, error) {
	err := r.Refresh(ctx)
	return r.content.Load().getRequestList(tenant).Requests, err
}

func newDeleteRequest(deletion model.Deletion, now time.Time, cancelPeriod time.Duration) DeleteRequest {
	return DeleteRequest{Deletion: deletion, ID: strings.ToLower(rand.Text()[:requestIDLength]), Created: now.UTC(), CancelableUntil: now.Add(cancelPeriod).UTC()}
}

// AddDeleteRequest stores deletion, which must compile, and returns the ID of its request. If an equal one is not processed
// yet, it returns the ID of that.
func (s *Store) AddDeleteRequest(ctx context.Context, tenant string, deletion model.Deletion, now time.Time) (id string, err error) {
	// An override that this node has missed may lengthen the period.
	if err := s.Refresh(ctx); err != nil {
		return "", err
	}
	request := newDeleteRequest(deletion, now, time.Duration(s.GetEffectiveValues(tenant).DeleteRequestCancelPeriod))
	err = s.update(ctx, func(t *transaction) error {
		id = t.addDeleteRequest(tenant, request)
		return t.checkRequestLimits(tenant)
	})
	return id, err
}

func (t *transaction) addDeleteRequest(tenant string, request DeleteRequest) (id string) {
	requests := t.getRequestList(tenant).Requests
	for _, other := range requests {
		if other.ID == request.ID || !other.IsProcessed && other.hasDeletion(request.Deletion) {
			return other.ID
		}
	}
	t.setRequestList(tenant, requestList{t.getNextVersion(), append(slices.Clone(requests), request)})
	return request.ID
}

func (t *transaction) checkRequestLimits(tenant string) error {
	list := t.getRequestList(tenant)
	var compiledBytes int64
	for _, request := range list.Requests {
		compiledBytes += syntax.EstimateMemory(request.Query)
	}
	encodedList, listError := json.Marshal(list)
	encodedPage, pageError := json.Marshal(t.pages[getPageIndex(tenant)].Deletions)
	if len(encodedList) > maxTenantRequestBytes || compiledBytes > maxCompiledBytes {
		return status.Errorf(status.InvalidArgument, "the tenant's delete requests would have %d bytes, and %d when compiled; the limits are %d and %d",
			len(encodedList), compiledBytes, maxTenantRequestBytes, maxCompiledBytes)
	}
	if len(encodedPage) > maxPageRequestBytes {
		return status.Errorf(status.InsufficientStorage, "the cluster's settings have no room for another delete request until older ones expire")
	}
	return errors.Join(listError, pageError)
}

// CancelDeleteRequest removes the request id. After its cancel period, that needs isForced; once its purge has begun, it fails.
func (r *Registry) CancelDeleteRequest(ctx context.Context, tenant, id string, now time.Time, isForced bool) error {
	mayHaveApplied := false
	return r.update(ctx, func(t *transaction) error {
		requests := t.getRequestList(tenant).Requests
		index := slices.IndexFunc(requests, func(request DeleteRequest) bool { return request.ID == id })
		switch {
		case index < 0 && mayHaveApplied:
			return nil
		case index < 0:
			return status.Errorf(status.NotFound, "no delete request has the ID %.100q", id)
		case requests[index].IsIrrevocable:
			return status.Errorf(status.InvalidArgument, "request %s cannot be canceled, because the removal of its lines has begun", id)
		case !isForced && now.After(requests[index].CancelableUntil):
			return status.Errorf(status.InvalidArgument, "the cancel period of request %s ended at %s; force=true cancels it until its removal begins",
				id, requests[index].CancelableUntil.Format(time.RFC3339))
		}
		mayHaveApplied = true
		t.setRequestList(tenant, requestList{t.getNextVersion(), slices.Delete(slices.Clone(requests), index, index+1)})
		return nil
	})
}
