package compactor

import (
	"context"
	"errors"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

func TestPublishFlushedNamesAMissingLevel0ObjectWithoutWaitingForItsNotice(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(2, 1)
		key := catalog.Level0Key(1, objects[0].ID)
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err := f.newCompactorWithConfig(Config{Cluster: &waitingCluster{}}).PublishFlushed(ctx, catalog.Level0Set{1: model.NewIDSet(objects[0].ID, objects[1].ID)})
		if ctx.Err() != nil || !errors.Is(err, ErrPublicationDamaged) {
			t.Fatalf("the context ended with %v and the call with %v, expected nil and ErrPublicationDamaged", ctx.Err(), err)
		}
		requireErrorNaming(t, err, key)
		f.requirePublished(objects[1], true)
	})
}
