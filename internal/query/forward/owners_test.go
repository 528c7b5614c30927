package forward

import (
	"fmt"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestOnlyTheDefaultLimitGrowsWithTheShard(t *testing.T) {
	for _, test := range []struct {
		limit, partitionCount int
		expected              Division
	}{
		{64, 23, Division{1, 64}}, {64, 126, Division{6, 64}}, {64, 1000, Division{8, 64}},
		{20, 126, Division{1, 20}}, {200, 126, Division{3, 66}}, {1000, 30, Division{2, 500}},
	} {
		require.Equal(t, test.expected, DivideLimit(test.limit, test.partitionCount))
	}
}

func TestFurtherOwnersDivideOnlyTheLogQueries(t *testing.T) {
	service := New(Config{
		CountOwners: func(string) int { return 4 },
		ListOwners: func(_ string, count int) (nodes []model.Peer) {
			for index := range count {
				nodes = append(nodes, model.Peer{ID: model.NodeID(fmt.Sprint(index))})
			}
			return nodes
		},
	})
	listRoutes := func(isLogQuery bool) map[string]bool {
		routes := map[string]bool{}
		for number := range 100 {
			targets := service.listTargets(Query{Form: fmt.Sprint("end=", number), IsLogQuery: isLogQuery})
			routes[fmt.Sprint(targets[0].ID, targets[1].ID, targets[2].ID)] = true
		}
		return routes
	}
	require.Equal(t, "map[012:true]", fmt.Sprint(listRoutes(false)))
	require.Equal(t, "map[123:true 234:true 345:true]", fmt.Sprint(listRoutes(true)))
}
