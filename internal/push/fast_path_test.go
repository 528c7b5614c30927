package push

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestLayoutGivesTheMetadataOfTheGeneralPath(t *testing.T) {
	keys := append(strings.Fields("a b a.b a_b a-c 1a é level severity_text detected_level detected.level __error__ a_b_2"), "", strings.Repeat("k.", 40))
	random := rand.New(rand.NewPCG(5, 6))
	var cached builder
	for range 2000 {
		cached.reset(new(Request), defaultLimits, MaxBodyBytes)
		keyIndexes := random.Perm(2 * len(keys))[:random.IntN(6)]
		for range 4 {
			var fresh builder
			fresh.reset(new(Request), defaultLimits, MaxBodyBytes)
			for _, index := range keyIndexes {
				key, rank := []byte(keys[index%len(keys)]), pairRank(random.IntN(int(rankField)+1))
				value := []byte([]string{"info", "error", strconv.Itoa(index)}[random.IntN(3)])
				fresh.addMetadata(key, value, rank)
				cached.addMetadata(key, value, rank)
			}
			if expected, actual := fmt.Sprint(fresh.takeMetadata()), fmt.Sprint(cached.takeMetadata()); actual != expected {
				t.Fatalf("keys %v: expected %s, actual %s", keyIndexes, expected, actual)
			}
		}
	}
}

func TestRepeatedKeysGetALayout(t *testing.T) {
	var b builder
	for _, expected := range []bool{false, false, true, true} {
		b.reset(new(Request), defaultLimits, MaxBodyBytes)
		b.addMetadata([]byte("a.b"), []byte("value"), rankRecord)
		if actual := b.mergeByLayout(); actual != expected {
			t.Fatalf("expected isMerged to be %t", expected)
		}
	}
}

func TestEveryLevelKeyIsFoundAfterFreeText(t *testing.T) {
	for _, rule := range levelRules {
		for name := range strings.FieldsSeq(rule.names) {
			for _, prefix := range []string{"", " ", "text\t", "text a=b\x00", `text a="b"`} {
				if line := prefix + name + "=x"; !strings.Contains(name, "/") && !mayHaveLevelKey(line, 0) {
					t.Errorf("the key of %q was not found", line)
				}
			}
		}
	}
	if line := "text user=a sublevel=b status=c =d"; mayHaveLevelKey(line, 0) {
		t.Errorf("%q has no level key", line)
	}
}
