package push

import (
	"fmt"
	"strings"
	"testing"
)

// The expected origins are those of the release b4d8a7ee.
func TestI1EarlierIdentityIsThatOfThePreviousRelease(t *testing.T) {
	limits := defaultLimits
	limits.MaxMetadataBytes = 256 << 10
	var origins []string
	for _, other := range []inputEntry{{testTime/1e9*1e9 - 1e9, "large", pairs{"stack": strings.Repeat("x", 100_000)}}, {1, "unset time", nil}} {
		request := newKeyedRequest("", other, inputEntry{testTime / 1e9 * 1e9, "line", nil})
		request.UsesEarlierIdentity = true
		batch, err := new(Decoder).Decode(request, limits, MaxBodyBytes)
		checkEqual(t, nil, err)
		origins = append(origins, fmt.Sprintf("%x", batch.Runs[0].Entries[0].Origin))
	}
	checkEqual(t, []string{"7978ebcdfd0ca6cf", "0"}, origins)
}
