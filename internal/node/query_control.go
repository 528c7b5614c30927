package node

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"ringlog/internal/admin"
	"ringlog/internal/module"
	"ringlog/internal/query/control"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

func (s *services) registerQueryControlMethods(server *transport.Server) {
	server.Handle(transport.MethodListQueries, func(context.Context, []byte) ([]byte, error) { return transport.Marshal(s.queries.ListQueries()) })
	transport.HandleTyped(server, transport.MethodCancelQuery, func(_ context.Context, number uint64) (bool, error) {
		return s.queries.CancelQuery(number), nil
	})
}

func (s *services) registerQueryControlRoutes(router module.Router) {
	router.HandleOperator("GET /admin/queries", s.serveQueryList, "tenant")
	router.HandleOperator("DELETE /admin/queries/{id}", s.serveQueryCancellation)
}

func (s *services) serveQueryList(writer http.ResponseWriter, request *http.Request) error {
	tenants := request.URL.Query()["tenant"]
	list := admin.QueryList{Queries: []control.Status{}}
	list.UnreachableNodes = broadcast.CollectResponses(request.Context(), s.client, s.listRequestNodes(), transport.MethodListQueries, func(queries []control.Status) {
		for _, query := range queries {
			if tenants == nil || slices.Contains(tenants, query.Tenant) {
				list.Queries = append(list.Queries, query)
			}
		}
	})
	slices.SortFunc(list.Queries, func(a, b control.Status) int { return cmp.Compare(b.ElapsedSeconds, a.ElapsedSeconds) })
	writer.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(writer).Encode(list)
}

func (s *services) serveQueryCancellation(writer http.ResponseWriter, request *http.Request) error {
	coordinator, number, err := control.ParseID(request.PathValue("id"))
	if err != nil {
		return err
	}
	nodes, wasRunning := s.listRequestNodes(), false
	if index := slices.IndexFunc(nodes, func(node ring.Node) bool { return node.ID == coordinator }); index >= 0 {
		ctx, cancel := context.WithTimeout(request.Context(), broadcast.CollectionTimeout)
		defer cancel()
		if wasRunning, err = transport.CallTyped[uint64, bool](ctx, s.client, nodes[index].GetPeer(), transport.MethodCancelQuery, number); err != nil {
			return status.Errorf(status.Unavailable, "node %s, which runs the query, does not answer: %w", coordinator, err)
		}
	}
	if !wasRunning {
		return status.Errorf(status.NotFound, "query %.300q is not running", request.PathValue("id"))
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// listRequestNodes returns the nodes that may be serving requests: this one, and the serving ones of the ring.
func (s *services) listRequestNodes() []ring.Node {
	others := slices.DeleteFunc(s.listServingNodes(), func(member ring.Node) bool { return member.ID == s.identity.ID })
	return append(others, s.identity)
}
