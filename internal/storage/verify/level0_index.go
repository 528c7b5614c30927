package verify

import (
	"context"
	"sync"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// level0Section is one tenant's section of a level-0 object.
type level0Section struct {
	merge.Section
	partition model.PartitionID
	id        model.ID
}

// level0Index holds the objects that were unpublished when a verification began, and the packs that have replaced them since. It is
// safe for concurrent use.
type level0Index struct {
	mutex            sync.Mutex
	ids              catalog.Level0Set
	sectionsByTenant map[string][]level0Section
}

// addObject ignores an object that the index has.
func (x *level0Index) addObject(partition model.PartitionID, id model.ID, sections []model.Section) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.ids[partition].Contains(id) {
		return
	}
	x.ids.AddID(partition, id)
	key := catalog.Level0Key(partition, id)
	for _, section := range sections {
		x.sectionsByTenant[section.Tenant] = append(x.sectionsByTenant[section.Tenant], level0Section{merge.Section{Key: key, Summary: section}, partition, id})
	}
}

func (x *level0Index) getSections(tenant string) []level0Section {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.sectionsByTenant[tenant]
}

func (x *level0Index) selectUnknown(partition model.PartitionID, ids model.IDSet) model.IDSet {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return ids.Subtract(x.ids[partition])
}

// indexNewPacks adds those of the packs required that the index lacks. The counts would otherwise omit the entries of the objects
// that are packed during the verification.
func (v *verifier) indexNewPacks(ctx context.Context, partition model.PartitionID, required model.IDSet) error {
	if required = v.level0.selectUnknown(partition, required); len(required) == 0 {
		return nil
	}
	stored, err := v.store.ListPartitionLevel0(ctx, partition)
	for _, info := range stored {
		if required.Contains(info.ID) {
			v.indexObject(ctx, info)
		}
	}
	return err
}

// indexObject adds an unpublished object to the index, without sections if its footer is not readable.
func (v *verifier) indexObject(ctx context.Context, info catalog.Level0Info) (isReadable bool) {
	sections, err := readFooterCopies(bucket.WithRepeatedReads(ctx), v.store, info.ObjectInfo)
	if err != nil {
		sections = nil
		v.reportUnlessPublished(ctx, info.Partition, info.ID, err)
	}
	v.level0.addObject(info.Partition, info.ID, sections)
	return err == nil
}
