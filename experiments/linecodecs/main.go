// Command linecodecs compares the line codec with zstd and with the token graph. journal/decisions/line-codec.md has the results.
//
//	go run ./experiments/linecodecs -kib 4096 varied-long wide app.log entries.jsonl
//
// An argument is a workload preset, a file with a JSON object {"Timestamp": ..., "Line": ...} on each line, or a log.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ringlog/experiments/tokengraph"
	"ringlog/internal/bench/workload"
	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/textsearch"
)

var (
	blockKiB    = flag.Int("kib", 4096, "the size of a block")
	repeatCount = flag.Int("repeats", 7, "the number of runs, of which the fastest counts")
)

type input struct {
	name       string
	lines      shred.Strings
	timestamps []int64
}

func (in *input) addLine(timestamp int64, line []byte) {
	if len(in.lines.Data)+len(line) <= *blockKiB<<10 {
		in.lines.Append(line)
		in.timestamps = append(in.timestamps, timestamp)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// loadInputs returns one block of a file, or one for each of the first four services of a preset.
func loadInputs(name string) []input {
	if preset, err := workload.GetPreset(name); err == nil {
		return generateInputs(name, preset)
	}
	data, err := os.ReadFile(name)
	exitOnError(err)
	in := input{name: filepath.Base(name)}
	for line := range bytes.Lines(data) {
		entry := struct {
			Timestamp int64
			Line      string
		}{Line: string(bytes.TrimRight(line, "\r\n"))}
		if filepath.Ext(name) == ".jsonl" {
			exitOnError(json.Unmarshal(line, &entry))
		}
		in.addLine(entry.Timestamp, []byte(entry.Line))
	}
	return []input{in}
}

func generateInputs(name string, preset workload.Preset) []input {
	load, err := workload.New(preset.Config)
	exitOnError(err)
	inputs := make([]input, 4)
	for service := range inputs {
		var lines []workload.Line
		for index, size := 0, 0; size < *blockKiB<<10; index++ {
			for line := range load.GetLines(workload.Push{Index: index, Timestamp: 1.8e18 + int64(index*preset.LinesPerPush)*25_000}) {
				if int(line.Service) == service {
					lines = append(lines, line)
					size += len(load.AppendText(nil, line))
				}
			}
		}
		slices.SortStableFunc(lines, func(a, b workload.Line) int { return cmp.Compare(a.Stream, b.Stream) })
		inputs[service].name = name + "/" + lines[0].GetFormatName()
		for _, line := range lines {
			inputs[service].addLine(line.Timestamp, load.AppendText(nil, line))
		}
	}
	return inputs
}

// codec holds the operations on one input. encode returns the stored size, and runs first.
type codec struct {
	encode         func() int
	decode, search func()
}

var absentWord = textsearch.NewLiteral("OutOfMemory")

func newZstd(in *input) codec {
	var encoder frame.Encoder
	var decoder frame.Decoder
	var block, text []byte
	decode := func() {
		decoder.Begin(block)
		decoder.ReadOffsets(nil, len(in.timestamps), frame.MaxFieldBytes)
		text = decoder.ReadBytes(text)
	}
	return codec{func() int {
		encoder.Begin(block[:0], frame.CodecZstd)
		encoder.WriteOffsets(in.lines.Offsets)
		encoder.WriteBytes(in.lines.Data)
		block = encoder.End()
		return len(block)
	}, decode, func() {
		decode()
		absentWord.Match(text)
	}}
}

func newTokenGraph(in *input) codec {
	encoder := tokengraph.Encoder{NestsText: true}
	var decoder tokengraph.Decoder
	var block []byte
	return codec{func() int {
		block = encoder.Encode(block[:0], tokengraph.Lines{Data: in.lines.Data, Offsets: in.lines.Offsets, Timestamps: in.timestamps})
		return len(block)
	}, func() { decoder.Decode(block, in.timestamps) }, func() { decoder.MayContainWord(block, absentWord.Match) }}
}

func newShred(in *input) codec {
	var encoder shred.Encoder
	var reader shred.Reader
	var lines shred.Strings
	source, keep := &shred.MemorySource{Timestamps: in.timestamps}, make([]bool, len(in.timestamps))
	openColumn := func() shred.Column {
		exitOnError(reader.Open(source, len(keep), 1))
		return reader.GetColumn(0)
	}
	return codec{func() (size int) {
		encoder.Reset(in.timestamps)
		encoder.AddLines(in.lines)
		sections, err := encoder.Finish()
		exitOnError(err)
		source.Sections = sections
		for _, section := range sections {
			size += len(section)
		}
		return size
	}, func() {
		lines.Reset()
		exitOnError(openColumn().AppendAll(&lines))
	}, func() {
		for row := range keep {
			keep[row] = true
		}
		exitOnError(openColumn().Filter(absentWord.Requirement(), keep))
	}}
}

// measureSpeed returns the MB of lines a second in the fastest run.
func measureSpeed(in *input, run func()) float64 {
	fastest := time.Hour
	for range *repeatCount {
		start := time.Now()
		run()
		fastest = min(fastest, time.Since(start))
	}
	return float64(len(in.lines.Data)) / 1e6 / fastest.Seconds()
}

func main() {
	flag.Parse()
	fmt.Println("For zstd | token graph | shred: ratio, encoding MB/s, decoding MB/s, absent word GB/s")
	for _, name := range flag.Args() {
		for _, in := range loadInputs(name) {
			fmt.Printf("%-22s", in.name)
			for _, current := range []codec{newZstd(&in), newTokenGraph(&in), newShred(&in)} {
				ratio := float64(len(in.lines.Data)) / float64(current.encode())
				fmt.Printf(" | %5.2f %4.0f %5.0f %5.1f", ratio, measureSpeed(&in, func() { current.encode() }),
					measureSpeed(&in, current.decode), measureSpeed(&in, current.search)/1000)
			}
			fmt.Println()
		}
	}
}
