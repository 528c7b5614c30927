package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/minio/minlz"

	"ringlog/internal/envelope"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/transport"
)

// An encoded message ends with its form. It is CBOR within a node. Between nodes, where sending a byte of log lines costs more
// than compressing it, that is divided into MinLZ blocks, each after its little-endian length.
const (
	formLocal = iota
	formCompressed

	blockBytes       = 1 << 20
	blockLengthBytes = 4
)

var errTruncated = errors.New("the message is empty, or ends within a block")

// Attachment is a pointer to a Result with bulk data, which follows the CBOR of its Reply. CBOR would copy that twice more.
type Attachment interface {
	// AppendAttachment may replace dst by bufferpool.Grow.
	AppendAttachment(dst []byte) []byte
	// ParseAttachment must not retain data.
	ParseAttachment(data []byte) error
}

func (r *Reply[Result]) getResult() any { return &r.Result }

// findAttachment returns nil unless message points to a Reply with an Attachment.
func findAttachment(message any) (attachment Attachment) {
	if reply, isReply := message.(interface{ getResult() any }); isReply {
		attachment, _ = reply.getResult().(Attachment)
	}
	return attachment
}

// Encode encodes a Request or a pointer to a Reply. isLocal means that it stays on this node.
func Encode(message any, isLocal bool) ([]byte, error) {
	data, err := transport.Marshal(message)
	if attachment := findAttachment(message); attachment != nil {
		data = attachment.AppendAttachment(data)
	}
	if err != nil || isLocal {
		return append(data, formLocal), err
	}
	defer bufferpool.Put(data)
	buffer := bufferpool.Get(minlz.MaxEncodedLen(min(len(data), blockBytes)))
	defer bufferpool.Put(buffer)
	var encoded []byte
	for chunk := range slices.Chunk(data, blockBytes) {
		block, err := minlz.Encode(buffer[:cap(buffer)], chunk, minlz.LevelFastestSIMD)
		if err != nil {
			return nil, err
		}
		if encoded == nil {
			encoded = make([]byte, 0, (len(data)/blockBytes+1)*(blockLengthBytes+len(block))+1)
		}
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(block))), block...)
	}
	return append(encoded, formCompressed), nil
}

// IsLocal returns the argument isLocal of the Encode that returned encoded.
func IsLocal(encoded []byte) bool { return bytes.HasSuffix(encoded, []byte{formLocal}) }

// Decode is the inverse of Encode. The result does not alias encoded.
func Decode(encoded []byte, message any) error {
	if IsLocal(encoded) {
		return unmarshalMessage(encoded[:len(encoded)-1], message)
	}
	blocks, size, err := splitBlocks(encoded)
	if err != nil {
		return err
	}
	data := bufferpool.Get(size)
	defer bufferpool.Put(data)
	for _, block := range blocks {
		decoded, err := minlz.Decode(data[len(data):size], block)
		if err != nil {
			return err
		}
		data = append(data, decoded...) // It copies nothing, since decoded is in place.
	}
	return unmarshalMessage(data, message)
}

func unmarshalMessage(data []byte, message any) error {
	attachment := findAttachment(message)
	if attachment == nil {
		return transport.Unmarshal(data, message)
	}
	rest, err := envelope.UnmarshalFirstCBOR(data, message)
	if err != nil {
		return err
	}
	return attachment.ParseAttachment(rest)
}

// splitBlocks returns the blocks of a compressed message, and their total decoded size.
func splitBlocks(encoded []byte) (blocks [][]byte, size int, _ error) {
	for len(encoded) != 1 {
		if len(encoded) < blockLengthBytes || int(binary.LittleEndian.Uint32(encoded)) >= len(encoded)-blockLengthBytes {
			return nil, 0, errTruncated
		}
		block := encoded[blockLengthBytes:][:binary.LittleEndian.Uint32(encoded)]
		decodedBytes, err := minlz.DecodedLen(block)
		if err != nil {
			return nil, 0, err
		}
		blocks = append(blocks, block)
		size += decodedBytes
		encoded = encoded[blockLengthBytes+len(block):]
	}
	return blocks, size, nil
}
