package catalog

import (
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestCopyOfARolledBackRootIsAConflict(t *testing.T) {
	newCopy := func(version, firstSequence, endSequence uint64) Copy {
		sources := []Source{{Partition: 1, IDs: model.IDSet{{From: firstSequence, To: endSequence}}}}
		data, err := rootCodec.Encode(root{Sources: sources}, version)
		require.NoError(t, err)
		return Copy{Data: data, Sources: sources}
	}
	held := newCopy(5, 1, 3).Data
	for name, test := range map[string]struct {
		offered              Copy
		held                 []byte
		isNewer, hasConflict bool
	}{
		"first":       {newCopy(2, 1, 2), nil, true, false},
		"corrupt":     {newCopy(2, 1, 2), held[1:], true, false},
		"later":       {newCopy(6, 3, 4), held, true, false},
		"reordered":   {newCopy(4, 1, 2), held, false, false},
		"rolled back": {newCopy(5, 3, 4), held, false, true},
	} {
		if isNewer, hasConflict := test.offered.CompareRoots(test.held); isNewer != test.isNewer || hasConflict != test.hasConflict {
			t.Errorf("%s: CompareRoots = %t, %t; expected %t, %t", name, isNewer, hasConflict, test.isNewer, test.hasConflict)
		}
	}
}
