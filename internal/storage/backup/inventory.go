package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/storage/layout"
	"ringlog/internal/version"
)

const (
	// incompleteInventoryFormat is inventoryFormat with OmittedRoots.
	inventoryFormat, incompleteInventoryFormat = 1, 2
	// locatedInventoryFormat adds Source and Parts to either.
	locatedInventoryFormat = 3

	inventoryPrefix = "inventories/"
	inventorySuffix = ".json.gz"
	objectPrefix    = "objects/"

	checksumLength = 2 * sha256.Size
	// maxNameBytes is the longest last component of a key to which a checksum is appended. A longer one gets the checksum
	// as a further component, since stores on a file system limit a component to 255 bytes.
	maxNameBytes = 128
)

// errCorrupt means that an object of a backup does not have the content that was stored.
var errCorrupt = errors.New("the object is corrupt")

// Entry describes one object of a backup.
type Entry struct {
	// Key is the key in the cluster's bucket.
	Key    string `json:"key"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// BackupNumber is the number of the backup that uploaded the object.
	BackupNumber uint64 `json:"backup"`
}

func computeChecksum(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// getStoredKey returns the key of the object in the backup's destination.
func (e Entry) getStoredKey() string {
	separator := "."
	if len(path.Base(e.Key)) > maxNameBytes {
		separator = "/"
	}
	return fmt.Sprintf("%s%d/%s%s%s", objectPrefix, e.BackupNumber, e.Key, separator, e.SHA256)
}

// parseStoredObject inverts getStoredKey. It returns false for any other key.
func parseStoredObject(info bucket.ObjectInfo) (Entry, bool) {
	numberText, name, _ := strings.Cut(strings.TrimPrefix(info.Key, objectPrefix), "/")
	number, err := strconv.ParseUint(numberText, 10, 64)
	keyLength := len(name) - checksumLength - 1
	if err != nil || keyLength < 1 {
		return Entry{}, false
	}
	entry := Entry{Key: name[:keyLength], Size: info.Size, SHA256: name[keyLength+1:], BackupNumber: number}
	return entry, entry.getStoredKey() == info.Key && isBackedUp(entry.Key)
}

func isBackedUp(key string) bool {
	area, _ := layout.FindArea(key)
	return area.IsBackedUp && fs.ValidPath(key)
}

// listStoredObjects returns the set of the objects in a destination, whether or not an inventory lists them. Its listing
// spans directories, so it may omit some.
func listStoredObjects(ctx context.Context, store bucket.Bucket) (map[Entry]bool, error) {
	stored := map[Entry]bool{}
	return stored, store.List(ctx, objectPrefix, func(info bucket.ObjectInfo) error {
		if entry, isValid := parseStoredObject(info); isValid {
			stored[entry] = true
		}
		return nil
	})
}

// readStoredObject returns the content of entry from a destination, or errCorrupt.
func readStoredObject(ctx context.Context, store bucket.Bucket, entry Entry) ([]byte, error) {
	return readValidObject(ctx, store, entry.getStoredKey(),
		func(data []byte) error { return checkChecksum(data, entry.SHA256) })
}

func checkChecksum(data []byte, expected string) error {
	if actual := computeChecksum(data); actual != expected {
		return fmt.Errorf("%w: its SHA-256 is %s", errCorrupt, actual)
	}
	return nil
}

// readValidObject returns the content of key, unless validate refuses it.
func readValidObject(ctx context.Context, store bucket.Bucket, key string, validate func([]byte) error) ([]byte, error) {
	data, _, err := store.Get(ctx, key, "")
	if err != nil {
		return nil, err
	}
	if err := validate(data); err != nil {
		return nil, fmt.Errorf("object %s: %w", key, err)
	}
	return data, nil
}

// Inventory lists the objects of one complete backup. It is immutable.
type Inventory struct {
	Format int `json:"format"`
	// Number counts the backups of a destination, from 1.
	Number    uint64 `json:"number"`
	ClusterID string `json:"cluster_id"`
	// ClusterVersion was read after the objects, so none has a later format.
	ClusterVersion version.Cluster `json:"cluster_version,omitzero"`
	// Source is the bucket of the cluster, or nil.
	Source *bucket.Location `json:"source,omitempty"`
	// StartTime precedes the flush, so the backup has every unexpired line that was acknowledged before it.
	StartTime time.Time `json:"start_time"`
	Objects   []Entry   `json:"objects"`
	// Parts holds the checksums of the objects that have the entries instead of Objects. Only a stored inventory has it.
	Parts []string `json:"parts,omitempty"`
	// OmittedRoots holds the keys of the manifests and rule documents that damage has kept from the backup. Objects may still have
	// some data objects of such a manifest. It may also hold unpublishedRoot.
	OmittedRoots []string `json:"omitted_roots,omitempty"`
}

// computeDigest identifies the keys and the contents of the objects.
func (i Inventory) computeDigest() string {
	digest := sha256.New()
	for _, entry := range i.Objects {
		fmt.Fprintln(digest, entry.Key, entry.SHA256)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

func formatInventoryKey(number uint64) string {
	return fmt.Sprintf("%s%09d%s", inventoryPrefix, number, inventorySuffix)
}

func encodeCompressedJSON(value any) ([]byte, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	err := errors.Join(json.NewEncoder(writer).Encode(value), writer.Close())
	return compressed.Bytes(), err
}

func decompressJSON(data []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// decodeInventory relies on the checksum of gzip.
func decodeInventory(data []byte) (inventory Inventory, _ error) {
	data, err := decompressJSON(data)
	if err == nil {
		err = envelope.UnmarshalJSONRange(data, inventoryFormat, locatedInventoryFormat, &inventory)
	}
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		return Inventory{}, err
	}
	if err != nil {
		return Inventory{}, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	// A backup of an earlier cluster version has only formats that every later release reads.
	if err := version.Supported.CheckVersion(inventory.ClusterVersion); err != nil {
		return Inventory{}, err
	}
	return inventory, checkEntryKeys(inventory.Objects)
}

func checkEntryKeys(entries []Entry) error {
	for _, entry := range entries {
		if !isBackedUp(entry.Key) {
			return fmt.Errorf("it lists the key %.200q, which this release does not restore", entry.Key)
		}
	}
	return nil
}

// listInventories returns the numbers of the backups in a destination, in ascending order.
func listInventories(ctx context.Context, store bucket.Bucket) (numbers []uint64, _ error) {
	err := store.List(bucket.WithRepeatedReads(ctx), inventoryPrefix, func(info bucket.ObjectInfo) error {
		number, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(info.Key, inventoryPrefix), inventorySuffix), 10, 64)
		if number > 0 && formatInventoryKey(number) == info.Key {
			numbers = append(numbers, number)
		}
		return nil
	})
	slices.Sort(numbers)
	return numbers, err
}

// findNewestNumber returns the number of the newest backup, or 0 if there is none.
func findNewestNumber(ctx context.Context, store bucket.Bucket) (uint64, error) {
	numbers, err := listInventories(ctx, store)
	return slices.Max(append(numbers, 0)), err
}

// Newest is the backup number that selects the newest backup of a destination.
const Newest = 0

var errNoBackup = errors.New("the bucket has no finished backup, since it has no inventory; check its name and its prefix; " +
	"for a copy that another tool has made, see --salvage in 'ringlog admin restore --help'")

// readInventory returns the inventory of backup number, which may be Newest.
func readInventory(ctx context.Context, store bucket.Bucket, number uint64) (inventory Inventory, err error) {
	if number == Newest {
		if number, err = findNewestNumber(ctx, store); err != nil {
			return inventory, err
		} else if number == 0 {
			return inventory, errNoBackup
		}
	}
	_, err = readValidObject(ctx, store, formatInventoryKey(number), func(data []byte) (err error) {
		if inventory, err = decodeInventory(data); err == nil && inventory.Number != number {
			err = fmt.Errorf("%w: it describes backup %d", errCorrupt, inventory.Number)
		}
		return err
	})
	if err == nil {
		err = inventory.loadParts(ctx, store)
	}
	if err != nil {
		return Inventory{}, fmt.Errorf("read the inventory of backup %d: %w", number, err)
	}
	return inventory, nil
}

// Summary describes a backup.
type Summary struct {
	Number      uint64    `json:"number"`
	ClusterID   string    `json:"cluster_id"`
	StartTime   time.Time `json:"start_time"`
	TenantCount int       `json:"tenant_count"`
	ObjectCount int       `json:"object_count"`
	Bytes       int64     `json:"bytes"`
	// OmittedRootCount is 0 for a complete backup.
	OmittedRootCount int `json:"omitted_root_count,omitzero"`
}

func (i Inventory) getSummary() Summary {
	summary := Summary{Number: i.Number, ClusterID: i.ClusterID, StartTime: i.StartTime, ObjectCount: len(i.Objects), OmittedRootCount: len(i.OmittedRoots)}
	for _, entry := range i.Objects {
		summary.Bytes += entry.Size
		if _, isRoot := catalog.ParseManifestKey(entry.Key); isRoot {
			summary.TenantCount++
		}
	}
	return summary
}

// List describes the backups in store, the oldest first. The error names those whose inventories it cannot read.
func List(ctx context.Context, store bucket.Bucket) ([]Summary, error) {
	numbers, err := listInventories(ctx, store)
	if err == nil && len(numbers) == 0 {
		err = errNoBackup
	}
	summaries := []Summary{}
	for _, number := range numbers {
		inventory, readErr := readInventory(ctx, store, number)
		if err = errors.Join(err, readErr); readErr == nil {
			summaries = append(summaries, inventory.getSummary())
		}
	}
	return summaries, err
}
