package flush

import (
	"bytes"
	"cmp"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// finalCompressionRatio is less than that of most logs, so that the buffer of a hotWriter rarely grows.
const finalCompressionRatio = 5

// getHotOptions lets a block exceed the usual size, since a hotWriter ends the blocks itself.
func getHotOptions() block.WriterOptions {
	options := block.FinalOptions
	options.BlockBytes += options.BlockBytes / 2
	options.IsInterleaved = true
	return options
}

// hotWriter writes the current entries of hot services to a temporary object, in blocks of equal size for each service.
type hotWriter struct {
	writer *block.ObjectWriter
	// service is the name of the last service. It has remainingBytes more, in blocks of blockBytes.
	service                    []byte
	remainingBytes, blockBytes int64
	// openBytes is the size of the incomplete block.
	openBytes int64
}

// writeWithHotServices adds entries to the current section of writer: first those that stay in the fast encoding, and then
// the final blocks of services.
func writeWithHotServices(writer *block.ObjectWriter, tenant string, entries *block.Iterator, services hotServices,
	yield func() error,
) error {
	hot := hotWriter{writer: block.NewObjectWriter(bufferpool.Get(int(services.sumRawBytes()/finalCompressionRatio)), getHotOptions())}
	hot.writer.Checkpoints = checkpoint.NewCounter(yield)
	for entries.Next() {
		run := entries.Run()
		name, _, _ := bytes.Cut(run.Key, []byte{model.KeySeparator})
		if service, isHot := services[string(name)]; isHot {
			start := sort.Search(len(run.Entries), func(index int) bool { return run.Entries[index].Timestamp >= service.timeRange.Min })
			end := sort.Search(len(run.Entries), func(index int) bool { return run.Entries[index].Timestamp > service.timeRange.Max })
			err := cmp.Or(writer.WriteRun(model.Run{Key: run.Key, Entries: run.Entries[:start]}),
				hot.writeRun(name, service, model.Run{Key: run.Key, Entries: run.Entries[start:end]}))
			if err != nil {
				return err
			}
			run.Entries = run.Entries[end:]
		}
		if err := cmp.Or(writer.WriteRun(run), yield()); err != nil {
			return err
		}
	}
	if err := entries.Err(); err != nil {
		return err
	}
	return hot.copyBlocks(writer, tenant)
}

func (w *hotWriter) writeRun(name []byte, service hotService, run model.Run) error {
	isNewService := w.blockBytes == 0 || !bytes.Equal(name, w.service)
	if isNewService || w.openBytes >= w.blockBytes && w.remainingBytes > w.blockBytes/4 {
		w.openBytes = 0
		if err := w.writer.EndSortedRun(); err != nil {
			return err
		}
	}
	if isNewService {
		w.service = append(w.service[:0], name...)
		w.remainingBytes = service.rawBytes
		w.blockBytes = service.rawBytes / (1 + service.rawBytes/int64(block.FinalOptions.BlockBytes/4*5))
	}
	for index := range run.Entries {
		size := int64(len(run.Entries[index].Line) + len(run.Entries[index].Metadata))
		w.openBytes += size
		w.remainingBytes -= size
	}
	return w.writer.WriteRun(run)
}

// copyBlocks finishes the temporary object, and appends its blocks to destination.
func (w *hotWriter) copyBlocks(destination *block.ObjectWriter, tenant string) error {
	info, err := w.writer.EndSection(tenant)
	if err != nil {
		return err
	}
	data, _, err := w.writer.Finish()
	defer bufferpool.Put(data)
	if err != nil || info.Section.EntryCount == 0 {
		return err
	}
	read := block.NewBytesReader(data, 0)
	fetch := block.NewFetchFunc(func(string) block.ReadFunc { return read })
	blocks, err := block.ReadBlockList(info.Section, read)
	for index := 0; index < len(blocks) && err == nil; index++ {
		err = destination.AppendBlock(block.Ref{Info: &blocks[index]}, fetch)
	}
	return err
}
