package diskcache

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"ringlog/internal/block"
)

func TestFullCacheKeepsThePrefixesOfEvictedObjects(t *testing.T) {
	const objectBytes, objectCount = 2 * maxWholePrefixBytes, 12
	c := openCache(t, t.TempDir(), new(int64(4*objectBytes*100/spacePercent)))
	object := make([]byte, objectBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(object)
	getKey := func(index int) string { return fmt.Sprint("tenants/large/", index) }
	c.Write("tenants/small/0", []Range{{0, object[:100]}}, time.Hour)
	for index := range objectCount {
		c.WriteObject(getKey(index), object, block.SearchPrefix{
			Extents:  []block.Extent{{Offset: 5000, Length: 9000}, {Offset: objectBytes - 100, Length: math.MaxInt64 - objectBytes}},
			Sketches: []byte(getKey(index)),
		}, time.Hour)
	}
	for index := range objectCount {
		ranges := []Range{{0, make([]byte, 10)}, {5000, make([]byte, 9000)}, {objectBytes - 100, make([]byte, 100)}}
		missing := c.Read(getKey(index), ranges)
		if len(missing) > 1 || !bytes.Equal(ranges[1].Data, object[5000:14000]) || !bytes.Equal(ranges[2].Data, object[objectBytes-100:]) {
			t.Errorf("object %d lacks %d ranges, or its prefix differs", index, len(missing))
		}
		if hasBody := len(missing) == 0; index < objectCount-4 && hasBody || index == objectCount-1 && !hasBody {
			t.Errorf("the presence of the body of object %d of %d is %t", index, objectCount, hasBody)
		}
		if actual := string(c.ReadSketches(getKey(index))); actual != getKey(index) {
			t.Errorf("object %d has the sketches %q, expected %q", index, actual, getKey(index))
		}
	}
	if !hasObject(c, "tenants/small/0") {
		t.Error("the prefixes of the large tenant have displaced the small one")
	}
	c.Remove(getKey(objectCount - 1))
	if c.ReadSketches(getKey(objectCount-1)) != nil {
		t.Error("a removed object has sketches")
	}
	if err := c.EraseObjects(func(string) bool { return true }); err != nil {
		t.Fatal(err)
	}
	checkFileCount(t, c, 0)
}
