//go:build !purego

package jsonescape

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// DecodePrefix decodes a prefix, which may be empty, of the string content that starts text. It stops at the latest before the
// closing quote, or an escape that DecodeShort does not know. It may overwrite len(text) bytes of dst.
func DecodePrefix(dst, text []byte) (written, read int) {
	if !hasAVX512 {
		return 0, 0
	}
	return decodePrefixAVX512(dst[:len(text)], text)
}

//go:noescape
func decodePrefixAVX512(dst, text []byte) (written, read int)
