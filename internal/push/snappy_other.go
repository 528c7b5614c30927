//go:build !amd64 || purego

package push

import "github.com/klauspost/compress/s2"

// decodeSnappyBlock is s2.Decode for a dst with the length that s2.DecodedLen has returned.
func decodeSnappyBlock(dst, block []byte) error {
	_, err := s2.Decode(dst, block)
	return err
}
