package main

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"ringlog/internal/model"
)

// byteSize is a flag value such as 512MiB or 2GB.
type byteSize int64

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0" // The help omits this default.
	}
	if *s%humanize.MByte == 0 {
		return humanize.Bytes(uint64(*s))
	}
	return humanize.IBytes(uint64(*s))
}

func (s *byteSize) Set(text string) error {
	value, err := model.ParseByteSize(text)
	if err != nil || value > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 2GB", text)
	}
	*s = byteSize(value)
	return nil
}
