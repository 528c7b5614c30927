package logs

import (
	"context"
	"slices"
	"strconv"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
)

// accountingBytes is the growth of a result after which the materializer reserves memory and offers its CPU slot.
const accountingBytes = 16 << 10

// materializer turns the pages of one query into its result.
type materializer struct {
	*logQuery
	pipeline *logql.Pipeline
	entries  []logql.Entry
	// listsRemovedNames, listsIdentities and expiries are those of the Request.
	listsRemovedNames, listsIdentities bool
	expiries                           block.Exclusions
	// The size of the result is the greater of two estimates: with the stored keys and metadata, and with the decoded labels.
	storedBytes, decodedBytes int64
}

// addPage runs the pipeline on the candidates, and releases each as it goes.
func (m *materializer) addPage(ctx context.Context, candidates []*candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	m.entries = slices.Grow(m.entries, len(candidates))
	processor, index := m.pipeline.NewProcessor(), 0
	processor.ListsRemovedNames = m.listsRemovedNames
	return m.query.RunWithLabelMemory(ctx, func(labels *plan.LabelMemory) error {
		return m.query.RunWithCPU(ctx, func(checkpoint func() error) error {
			processor.SetCheckpoint(labels.WrapCheckpoint(processor.GetLabelBytes, checkpoint))
			for accountedBytes := m.retainedBytes; index < len(candidates); index++ {
				if err := m.addEntry(processor, candidates[index]); err != nil {
					return err
				}
				candidates[index] = nil
				labels.Release()
				if m.retainedBytes-accountedBytes < accountingBytes && index+1 < len(candidates) {
					continue
				}
				accountedBytes = m.retainedBytes
				if err := m.query.ReserveResult(accountedBytes); err != nil {
					return err
				}
				if err := checkpoint(); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// addEntry changes nothing if a checkpoint of processor fails.
func (m *materializer) addEntry(processor *logql.Processor, found *candidate) error {
	processor.SetStream(found.Key)
	entry := processor.Materialize(found.getEntry())
	if err := processor.Err(); err != nil {
		return err
	}
	if m.listsIdentities {
		entry.Parsed = append(m.listIdentityLabels(found.Key, found.getEntry()), entry.Parsed...)
	}
	m.entries = append(m.entries, entry)
	m.storedBytes += sumSizes(found) + int64(len(entry.Line)-len(found.Entry.Line))
	m.decodedBytes += int64(entry.EstimateBytes())
	m.retainedBytes = max(m.storedBytes, m.decodedBytes)
	return nil
}

// listIdentityLabels returns the labels of Request.ListsIdentities. They are sorted, and precede all valid names.
func (m *materializer) listIdentityLabels(key model.StreamKey, entry *model.Entry) model.Labels {
	labels := model.Labels{{Name: model.StoredIdentityName, Value: model.StoredIdentity{Origin: entry.Origin, Occurrence: entry.Occurrence}.String()}}
	for name, value := range entry.Metadata.All() {
		labels = append(labels, model.Label{Name: model.StoredMetadataPrefix + string(name), Value: string(value)})
	}
	// The exemption is an XOR, so a second one restores the origin.
	pushed := []model.Entry{*entry}
	if m.expiries.ExemptEntries(model.Run{Key: key, Entries: pushed}); pushed[0].Origin != entry.Origin {
		labels = append(labels, model.Label{Name: model.PushedOriginName, Value: strconv.FormatUint(pushed[0].Origin, 16)})
	}
	return labels
}
