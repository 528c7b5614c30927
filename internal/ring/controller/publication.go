package controller

import (
	"maps"
	"slices"

	"ringlog/internal/model"
)

// Publication asks the controller's node to publish level-0 objects of which no running replica may have a notice.
type Publication struct {
	// Partition owns the objects. AllPartitions selects every level-0 object of the bucket.
	Partition model.PartitionID
	// Notices holds objects that must be in the partition's ledger afterwards. If one is not, the publication has failed.
	Notices model.IDSet
	// NeedsLatestTimestamp asks for the latest timestamp of all manifests, as they are afterwards.
	NeedsLatestTimestamp bool
	// OnlyReplacesMarkers publishes nothing. It replaces the corrupt version markers that keep running replicas from publishing.
	OnlyReplacesMarkers bool
	// OnlyUnblocksDrain repairs the ledger and defers the corrupt sections that keep running replicas from publishing. No query waits
	// for it and it can take minutes, so it must not delay other publications.
	OnlyUnblocksDrain bool
	cause             publicationCause
}

// AllPartitions is not the ID of any partition.
const AllPartitions model.PartitionID = 0

// publicationCause is the state that a round has observed before it asked for a publication. A publication lists the
// objects that exist when it starts, so it counts for no state that came later.
type publicationCause struct {
	// lost and survivorGeneration describe a lost partition.
	lost               [model.ReplicaCount]bool
	survivorGeneration uint64
	// drainedPlacement is the number of a placement that is about to be retired.
	drainedPlacement uint64
	// generationFloor identifies a rebuild, and settledVersion the ring under which its nodes held no more data.
	generationFloor, settledVersion uint64
	// drainTimeoutCount is the number of times that drainTimeout has passed since the last change of the ring.
	drainTimeoutCount int64
}

type publicationKey struct {
	partition model.PartitionID
	cause     publicationCause
}

func (p Publication) getKey() publicationKey { return publicationKey{p.Partition, p.cause} }

type publications struct {
	// duePublications is the result of the last full round.
	duePublications []Publication
	// finishedPublications holds the latest timestamp that each one has found.
	finishedPublications map[publicationKey]int64
	// publishedNotices holds the objects of stop markers that are published.
	publishedNotices map[model.PartitionID]model.IDSet
}

// SelectPublications returns the publications for which the ring is waiting.
func (p *publications) SelectPublications() []Publication {
	return slices.DeleteFunc(slices.Clone(p.duePublications), p.isFinished)
}

func (p *publications) isFinished(publication Publication) bool {
	_, hasRun := p.finishedPublications[publication.getKey()]
	return hasRun && len(publication.Notices.Subtract(p.publishedNotices[publication.Partition])) == 0
}

// MarkPublished reports that a result of SelectPublications has succeeded. It may be called at any time. latestTimestamp
// is ignored unless publication.NeedsLatestTimestamp is set.
func (p *publications) MarkPublished(publication Publication, latestTimestamp int64) {
	p.finishedPublications[publication.getKey()] = latestTimestamp
	p.publishedNotices[publication.Partition] = p.publishedNotices[publication.Partition].Union(publication.Notices)
}

// requirePublication makes publication due in this round, and reports whether it has finished.
func (p *publications) requirePublication(publication Publication) (latestTimestamp int64, isFinished bool) {
	key := publication.getKey()
	if !slices.ContainsFunc(p.duePublications, func(due Publication) bool { return due.getKey() == key }) {
		p.duePublications = append(p.duePublications, publication)
	}
	return p.finishedPublications[key], p.isFinished(publication)
}

// forgetObsoletePublications ends a full round.
func (p *publications) forgetObsoletePublications() {
	isDue := make(map[publicationKey]bool, len(p.duePublications))
	for _, publication := range p.duePublications {
		isDue[publication.getKey()] = true
	}
	maps.DeleteFunc(p.finishedPublications, func(key publicationKey, _ int64) bool { return !isDue[key] })
}
