package plan

import (
	"context"
	"errors"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
)

// staleNode has missed the deletions that its replicas know.
type staleNode struct {
	known, stored model.DeletionSet
	refreshError  error
}

func (n *staleNode) List(context.Context, quorum.ListRequest) (quorum.Listing, error) {
	return quorum.Listing{DeletionVersion: n.stored.Version}, nil
}

func (n *staleNode) GetDeletions(string) model.DeletionSet { return n.known }

func (n *staleNode) RefreshDeletions(context.Context, string, uint64) error {
	if n.refreshError == nil {
		n.known = n.stored
	}
	return n.refreshError
}

func TestT15CoordinatorLearnsOfDeletionsFromTheListing(t *testing.T) {
	node := &staleNode{stored: model.DeletionSet{Version: 7, Deletions: []model.Deletion{
		{Query: `{app="earlier"}`, TimeRange: model.TimeRange{Min: 0, Max: 9}}, {Query: `{app="a"}`, TimeRange: model.TimeRange{Min: 0, Max: 10}},
	}}}
	coordinator := NewCoordinator(Config{Lister: node, Deletions: node})
	var header wire.Header
	for _, node.refreshError = range []error{errors.New("the bucket is unreachable"), nil} {
		_, err := coordinator.Run(t.Context(), Request{Tenant: "acme", ResultClass: memory.LogResult}, func(ctx context.Context, query *Query) error {
			_, err := query.ListUnpublished(ctx, wire.NewCell(nil, model.TimeRange{Min: 10, Max: 20}), nil)
			header = query.addDeletions(wire.Header{})
			return err
		})
		if !errors.Is(err, node.refreshError) {
			t.Fatalf("error %v, expected %v", err, node.refreshError)
		}
	}
	if len(header.Deletions) != 1 || header.Deletions[0].Query != `{app="a"}` {
		t.Errorf("the tasks get %v, expected the deletion that overlaps the query", header.Deletions)
	}
}
