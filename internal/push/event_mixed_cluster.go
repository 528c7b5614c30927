package push

import "ringlog/internal/version"

// eventRulesFeature covers Mapping.UsesCurrentRules and Mapping.KeepsRejected.
var eventRulesFeature = version.Feature{Name: "the current rules for Elasticsearch and Splunk events", Version: 3}

// CanForward reports whether all nodes of a cluster with the version active decode r alike. Otherwise a forwarded
// attempt and its hedge would store an event twice, so the node that has received r must process it.
func (r *Request) CanForward(active version.Cluster) bool {
	return active >= eventRulesFeature.Version || !r.usesCurrentRules()
}
