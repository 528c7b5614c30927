package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"ringlog/internal/admin"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const deletionDelayParameter = "deletion_delay"

func isConfirmed(request *http.Request) bool {
	return request.URL.Query().Get(admin.ConfirmParameter) == "true"
}

func (s *server) serveRing(writer http.ResponseWriter, request *http.Request) error {
	cluster, err := s.Membership.GetStatus(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, request, cluster)
}

func (s *server) serveNodeRemoval(writer http.ResponseWriter, request *http.Request) error {
	ids := []model.NodeID{model.NodeID(request.PathValue("id"))}
	for _, id := range request.URL.Query()[admin.OtherNodeParameter] {
		ids = append(ids, model.NodeID(id))
	}
	if err := s.Membership.RemoveNode(request.Context(), ids...); err != nil {
		return err
	}
	for _, id := range ids {
		s.Logger.Info("an operator is removing a node", "removed_node", id)
	}
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

func (s *server) serveNodeLoss(writer http.ResponseWriter, request *http.Request) error {
	id := model.NodeID(request.PathValue("id"))
	if !isConfirmed(request) {
		return s.describeNodeLoss(request.Context(), id)
	}
	if err := s.Membership.DeclareLost(request.Context(), id); err != nil {
		return err
	}
	s.Logger.Warn("an operator declared a node lost", "lost_node", id)
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

// describeNodeLoss returns the error for an unconfirmed declaration, which names the partitions that may lose lines.
func (s *server) describeNodeLoss(ctx context.Context, id model.NodeID) error {
	cluster, err := s.Membership.GetStatus(ctx)
	if err != nil {
		return err
	}
	index, isFound := cluster.FindNode(id)
	if !isFound {
		return status.Errorf(status.NotFound, "the ring has no node %q", id)
	}
	if cluster.Recovering && cluster.Nodes[index].MayHoldUnflushedData() {
		return tenant.NewUnconfirmedError("the ring was rebuilt, and its recovery waits for node %q. Once the node is declared lost, "+
			"searches answer without the acknowledged, unflushed lines that only lost nodes held", id)
	}
	var affected []string
	for _, partition := range cluster.Partitions {
		if partition.GetRank(id) >= 0 && !partition.HasQuorum {
			affected = append(affected, fmt.Sprint(partition.ID))
		}
	}
	if len(affected) == 0 {
		return tenant.NewUnconfirmedError("every partition of node %q has a quorum, so the cluster replaces the node by itself if it is dead", id)
	}
	return tenant.NewUnconfirmedError("node %q is a replica of partitions without a quorum (%s). Once two replicas of a partition are "+
		"declared lost, its searches answer without the acknowledged, unflushed lines that only those two held", id, strings.Join(affected, ", "))
}

func (s *server) servePartitionLoss(writer http.ResponseWriter, request *http.Request) error {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 32)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "partition ID %.100q is not a 32-bit unsigned integer", request.PathValue("id"))
	}
	if !isConfirmed(request) {
		return tenant.NewUnconfirmedError("once partition %d is declared lost, searches answer without the acknowledged, unflushed lines "+
			"that only its unreachable replicas hold, or that no replica can read", id)
	}
	if s.Node.AbandonDamagedRecords(request.Context(), model.PartitionID(id)) {
		s.Logger.Warn("an operator abandoned unreadable records", "partition", id)
		writer.WriteHeader(http.StatusAccepted)
		return nil
	}
	if err := s.Membership.DeclarePartitionLost(request.Context(), model.PartitionID(id)); err != nil {
		return err
	}
	s.Logger.Warn("an operator declared a partition lost", "partition", id)
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

func (s *server) serveFlush(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Node.Flush(request.Context()); err != nil {
		return err
	}
	fmt.Fprintln(writer, "flushed")
	return nil
}

func (s *server) serveClusterFlush(writer http.ResponseWriter, request *http.Request) error {
	result, err := s.Node.FlushCluster(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, request, result)
}

func (s *server) serveCompact(writer http.ResponseWriter, request *http.Request) error {
	parameters := s.parseParameters(writer, request)
	deletionDelay := parameters.getDuration(deletionDelayParameter, s.DefaultDeletionDelay)
	if err := cmp.Or(parameters.err, checkParameterNames(request.PostForm, deletionDelayParameter)); err != nil {
		return err
	}
	if err := s.Node.Compact(request.Context(), deletionDelay); err != nil {
		return err
	}
	fmt.Fprintln(writer, "compacted")
	return nil
}
