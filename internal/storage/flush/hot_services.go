package flush

import (
	"cmp"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// A service is hot if one flush has enough of its entries for a block in the final encoding. The flush then writes that
// block, and a round only copies it. A block is encoded again if it has a copy of another entry, and a search reads all of it
// if any entry is in range. It therefore takes only the entries that lie near most others in time. Late and resent ones stay
// in the fast encoding, with the other services.

// sampleStride is the distance between the records from which a flush learns that it has no hot service.
const sampleStride = 8

// hotService says which entries of a service a flush writes in the final encoding.
type hotService struct {
	// timeRange lies in one day.
	timeRange model.TimeRange
	// rawBytes approximates the size of the entries in timeRange.
	rawBytes int64
}

// hotServices is keyed by service name.
type hotServices map[string]hotService

func (s hotServices) sumRawBytes() (rawBytes int64) {
	for _, service := range s {
		rawBytes += service.rawBytes
	}
	return rawBytes
}

// serviceSlice describes the entries of one service in one block of a record.
type serviceSlice hotService

// findHotServices returns the services that have about minBytes or more of current entries in records.
func findHotServices(records [][]byte, minBytes int64, checkpoint func() error) (hotServices, error) {
	// The heads of many small services take a tenth of the time of a flush to decode.
	if len(records) > sampleStride*sampleStride {
		var sample [][]byte
		for chunk := range slices.Chunk(records, sampleStride) {
			sample = append(sample, chunk[0])
		}
		if services, err := findHotServices(sample, minBytes/sampleStride/2, checkpoint); len(services) == 0 {
			return nil, err
		}
	}
	slicesByService, err := listServiceSlices(records, checkpoint)
	if err != nil {
		return nil, err
	}
	services := hotServices{}
	for name, serviceSlices := range slicesByService {
		if service := selectCurrentEntries(serviceSlices); service.rawBytes > minBytes {
			services[name] = service
		}
	}
	return services, nil
}

// listServiceSlices decodes the heads of records.
func listServiceSlices(records [][]byte, checkpoint func() error) (map[string][]serviceSlice, error) {
	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true, SkipIdentity: true})
	defer scanner.Close()
	slicesByService := map[string][]serviceSlice{}
	addBlock := func(rows *block.Rows) error {
		if err := rows.Load(block.PartSizes); err != nil {
			return err
		}
		services := rows.GetLabelColumn(model.ServiceNameLabel)
		current := serviceSlice{timeRange: model.EmptyTimeRange}
		for index, span := range rows.Spans {
			current.timeRange = current.timeRange.Union(model.TimeRange{Min: rows.Timestamps[span.From], Max: rows.Timestamps[span.To-1]})
			current.rawBytes += rows.CountRawBytes(span)
			if index+1 == len(rows.Spans) || services.Codes[rows.Spans[index+1].Stream] != services.Codes[span.Stream] {
				name := string(services.Get(span.Stream))
				slicesByService[name] = append(slicesByService[name], current)
				current = serviceSlice{timeRange: model.EmptyTimeRange}
			}
		}
		return checkpoint()
	}
	for _, record := range records {
		if err := scanner.ScanRecord(record, addBlock); err != nil {
			return nil, err
		}
	}
	return slicesByService, nil
}

// selectCurrentEntries omits the outliers in time: the slices that are further from the quartiles than three quarters of the
// distance between those. A uniform distribution ends at half of that distance. It reorders serviceSlices.
func selectCurrentEntries(serviceSlices []serviceSlice) (service hotService) {
	slices.SortFunc(serviceSlices, func(a, b serviceSlice) int { return cmp.Compare(a.timeRange.Max, b.timeRange.Max) })
	count := len(serviceSlices)
	day := merge.GetDayRange(merge.GetDay(serviceSlices[count/2].timeRange.Max))
	quartiles := day.Intersect(model.TimeRange{Min: serviceSlices[count/4].timeRange.Min, Max: serviceSlices[count*3/4].timeRange.Max})
	margin := (quartiles.Max - quartiles.Min) / 4 * 3
	service.timeRange.Min = quartiles.Min - min(margin, quartiles.Min-day.Min)
	service.timeRange.Max = quartiles.Max + min(margin, day.Max-quartiles.Max)
	for _, slice := range serviceSlices {
		if service.timeRange.Overlaps(slice.timeRange) {
			service.rawBytes += slice.rawBytes
		}
	}
	return service
}
