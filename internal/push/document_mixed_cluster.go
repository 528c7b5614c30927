package push

import "ringlog/internal/version"

// documentFeature covers Mapping.SeparatesDocuments and Mapping.KeepsRejected.
var documentFeature = version.Feature{Name: "the identity of Elasticsearch documents without an ID", Version: 3}

// CanForward reports whether all nodes of a cluster with the version active decode r alike. Otherwise a forwarded
// attempt and its hedge would store each document twice, so the node that has received r must process it.
func (r *Request) CanForward(active version.Cluster) bool {
	return active >= documentFeature.Version || r.Mapping == nil || !r.Mapping.SeparatesDocuments
}
