package querier

type timelineKey struct {
	tenant   string
	pipeline pipelineName
	slice    sliceKey
}
