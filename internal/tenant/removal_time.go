package tenant

import "ringlog/internal/model"

// ListIrrevocableDeletionsWithTimes is ListIrrevocableDeletions with model.Deletion.Created. The deletion of a tenant has none, since it
// also stands for the earlier requests.
func (l Lifecycle) ListIrrevocableDeletionsWithTimes() (deletions model.Deletions) {
	for _, request := range l.DeleteRequests {
		if !request.IsIrrevocable {
			continue
		}
		deletion := model.Deletion{Query: request.Query, TimeRange: model.TimeRange{Min: request.Start, Max: request.End}}
		if request.Query != model.AllStreamsQuery {
			deletion.Created = request.Created.UnixMicro()
		}
		deletions = append(deletions, deletion)
	}
	return deletions
}
