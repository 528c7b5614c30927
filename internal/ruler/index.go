package ruler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/parallel"
	"ringlog/internal/wait"
)

const (
	indexKey            = "rules/index"
	indexUpdateTimeout  = 30 * time.Second
	maxParallelRequests = 64
)

var indexFormat = envelope.Format{Magic: "RRI", Version: 1}

// tenantIndex is the sorted list of the tenants that have or had rules. It spares each node a listing of the bucket. It can
// be derived from that listing, so a damaged one is rebuilt, and a backup omits it.
type tenantIndex struct {
	document document.Versioned[[]string]
	// updates adds all waiting tenants in one write, since concurrent writes of one document conflict.
	updates wait.Coalescer
	// known belongs to the runs of updates.
	known document.Snapshot[[]string]

	mutex sync.Mutex
	// waiterCounts holds the tenants of the calls of addTenant in progress.
	waiterCounts map[string]int
}

func newTenantIndex(store bucket.Bucket) *tenantIndex {
	index := &tenantIndex{document: document.NewVersionedJSON[[]string](store, indexKey, indexFormat), waiterCounts: map[string]int{}}
	index.updates.Run = index.addWaitingTenants
	return index
}

func (i *tenantIndex) addTenant(ctx context.Context, tenant string) error {
	i.addWaiters(tenant, 1)
	defer i.addWaiters(tenant, -1)
	return i.updates.WaitForRun(ctx)
}

func (i *tenantIndex) addWaiters(tenant string, count int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.waiterCounts[tenant] += count; i.waiterCounts[tenant] == 0 {
		delete(i.waiterCounts, tenant)
	}
}

func (i *tenantIndex) addWaitingTenants() error {
	ctx, cancel := context.WithTimeout(context.Background(), indexUpdateTimeout)
	defer cancel()
	current, err := i.readOrRebuild(ctx, i.known)
	if err != nil {
		return err
	}
	i.known, err = i.document.UpdateAndMark(ctx, current, func(current document.Snapshot[[]string], _ bool) (*[]string, error) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		next := slices.Clip(current.Value)
		for tenant := range i.waiterCounts {
			if position, isListed := slices.BinarySearch(next, tenant); !isListed {
				next = slices.Insert(next, position, tenant)
			}
		}
		if len(next) == len(current.Value) {
			return nil, nil
		}
		return &next, nil
	})
	return err
}

func (i *tenantIndex) readOrRebuild(ctx context.Context, known document.Snapshot[[]string]) (document.Snapshot[[]string], error) {
	current, _, err := i.document.ReadVerified(ctx, known)
	if !document.IsDamage(err) {
		return current, err
	}
	if err := i.rebuild(ctx); err != nil && !errors.Is(err, document.ErrSuperseded) {
		return current, err
	}
	current, _, err = i.document.ReadVerified(ctx, document.Snapshot[[]string]{})
	return current, err
}

func (i *tenantIndex) rebuild(ctx context.Context) error {
	state, err := i.document.ReadStoredState(ctx)
	if err != nil {
		return err
	}
	keys, err := ListDocuments(ctx, i.document.Bucket)
	if err != nil {
		return err
	}
	var tenants []string
	for _, key := range keys {
		tenant, _ := catalog.ParseTenantKey(DocumentPrefix, key)
		tenants = append(tenants, tenant)
	}
	slices.Sort(tenants)
	return i.document.ReplaceValue(ctx, state, i.document.GetReplacementVersion(state, time.Now()), tenants)
}

// ListDocuments returns the key of the rules of each tenant that has or had any.
func ListDocuments(ctx context.Context, store bucket.Bucket) ([]string, error) {
	keys, err := document.ListVersionedKeys(ctx, store, DocumentPrefix)
	return slices.DeleteFunc(keys, func(key string) bool {
		_, isValid := catalog.ParseTenantKey(DocumentPrefix, key)
		return !isValid
	}), err
}

// VerifyDocument reads a result of ListDocuments.
func VerifyDocument(ctx context.Context, store bucket.Bucket, key string) error {
	_, _, err := newRulesDocument(store, key).ReadVerified(ctx, document.Snapshot[Namespaces]{})
	return err
}

// FinishRestore creates the version markers and the index of a restored bucket.
func FinishRestore(ctx context.Context, store bucket.Bucket) error {
	keys, err := ListDocuments(ctx, store)
	if err != nil || len(keys) == 0 {
		return err
	}
	if err := newTenantIndex(store).rebuild(ctx); err != nil {
		return err
	}
	return parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelRequests, func(ctx context.Context, index int) error {
		return newRulesDocument(store, keys[index]).AcceptRestoredVersion(ctx, time.Now())
	})
}
