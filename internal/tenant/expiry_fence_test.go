package tenant

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
)

func TestLengtheningFencesExpiriesUntilThatSucceeds(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	var fenced []string
	var fenceError error
	store.fenceExpiries = func(_ context.Context, isSelected func(string) bool) error {
		if fenceError == nil {
			fenced = append(fenced, slices.DeleteFunc([]string{"acme", "other"}, func(tenant string) bool { return !isSelected(tenant) })...)
		}
		return fenceError
	}
	setRetention := func(retention time.Duration) error {
		return store.UpdateOverrides(t.Context(), "acme", true, func(Overrides) (Overrides, error) {
			return Overrides{Retention: Duration(retention)}, nil
		})
	}
	fenceError = errors.New("injected fault")
	requireNoError(t, setRetention(time.Hour))
	if err := setRetention(2 * time.Hour); !errors.Is(err, fenceError) {
		t.Fatalf("the lengthening returned %v, expected the error of the fence", err)
	}
	fenceError = nil
	for range 2 {
		requireNoError(t, setRetention(2*time.Hour))
	}
	if expected := []string{"acme"}; !slices.Equal(fenced, expected) {
		t.Errorf("fenced %v, expected %v", fenced, expected)
	}
}
