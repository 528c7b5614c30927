package firstarrival

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/parallel"
)

// A tenant can have one arrival for each push of its retention, which would not fit in the inventory of a backup. So a backup or a
// move copies packs. A pack has the objects of one tenant whose content hashes begin with the digits that end its key.
// A cluster's bucket never has a pack.

const (
	packNamePrefix = "pack-"
	hashDigitCount = 16
	// MaxMeanPackSize bounds the mean number of objects in the packs of a tenant.
	MaxMeanPackSize     = 8192
	maxParallelListings = 32
)

var packFormat = envelope.Format{Magic: "RLP", Version: 1}

// PackedObject is an arrival in a pack. Data is not validated, since a corrupt object affects only the resends of one push.
type PackedObject struct {
	_ struct{} `cbor:",toarray"`
	// Name is the last component of the key.
	Name string
	Data []byte
}

func splitKey(key string) (directory, name string) {
	index := strings.LastIndexByte(key, '/') + 1
	return key[:index], key[index:]
}

func isObjectName(name string) bool {
	return len(name) == hashDigitCount && strings.Trim(name, "0123456789abcdef") == ""
}

// countObjects returns the number of arrivals in each directory that has one. A listing across directories may end early, so it also
// lists the directory of each tenant with a manifest that this listing omits.
func countObjects(ctx context.Context, store bucket.Bucket) (countsByDirectory map[string]int, _ error) {
	countsByDirectory = map[string]int{}
	var mutex sync.Mutex
	countObject := func(info bucket.ObjectInfo) error {
		directory, _ := splitKey(info.Key)
		mutex.Lock()
		defer mutex.Unlock()
		countsByDirectory[directory]++
		return nil
	}
	tenantIDs, err := catalog.NewStore(catalog.Config{Bucket: store}).ListTenants(ctx)
	if err == nil {
		err = store.List(ctx, KeyPrefix, countObject)
	}
	if err != nil {
		return nil, err
	}
	tenantIDs = slices.DeleteFunc(tenantIDs, func(tenantID string) bool { return countsByDirectory[formatTenantPrefix(tenantID)] > 0 })
	return countsByDirectory, parallel.Runner{}.RunUntilError(ctx, len(tenantIDs), maxParallelListings, func(ctx context.Context, index int) error {
		return store.List(ctx, formatTenantPrefix(tenantIDs[index]), countObject)
	})
}

// ListPackKeys returns the keys of packs that cover all arrivals of each tenant that has one.
func ListPackKeys(ctx context.Context, store bucket.Bucket) (keys []string, _ error) {
	countsByDirectory, err := countObjects(ctx, store)
	if err != nil {
		return nil, err
	}
	for directory, count := range countsByDirectory {
		digitCount := 0
		for count>>(4*digitCount) > MaxMeanPackSize {
			digitCount++
		}
		for index := range 1 << (4 * digitCount) {
			keys = append(keys, directory+packNamePrefix+fmt.Sprintf("%0*x", digitCount, index)[:digitCount])
		}
	}
	slices.Sort(keys)
	return keys, nil
}

// IsPackKey reports whether key has the form of a result of ListPackKeys.
func IsPackKey(key string) bool {
	directory, name := splitKey(key)
	return strings.HasPrefix(directory, KeyPrefix) && strings.HasPrefix(name, packNamePrefix)
}

// FormatPackedKey returns the key of the object name of the pack packKey.
func FormatPackedKey(packKey, name string) string {
	directory, _ := splitKey(packKey)
	return directory + name
}

// ListPackedNames returns the sorted names of the objects in store that belong in the pack packKey.
func ListPackedNames(ctx context.Context, store bucket.Bucket, packKey string) (names []string, _ error) {
	directory, packName := splitKey(packKey)
	err := store.List(bucket.WithRepeatedReads(ctx), directory+strings.TrimPrefix(packName, packNamePrefix), func(info bucket.ObjectInfo) error {
		if name := strings.TrimPrefix(info.Key, directory); isObjectName(name) {
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

// EncodePack returns the content of a pack.
func EncodePack(objects []PackedObject) ([]byte, error) {
	return document.EncodeCBOR(packFormat, objects)
}

// DecodePack inverts EncodePack.
func DecodePack(data []byte) (objects []PackedObject, _ error) {
	if err := document.DecodeCBOR(packFormat, data, &objects); err != nil {
		return nil, err
	}
	for _, object := range objects {
		if !isObjectName(object.Name) {
			return nil, fmt.Errorf("%w: the name %.40q is not a content hash", document.ErrCorrupt, object.Name)
		}
	}
	return objects, nil
}
