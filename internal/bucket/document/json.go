package document

import (
	"encoding/json"

	"ringlog/internal/bucket"
	"ringlog/internal/envelope"
)

type jsonEnvelope[Value any] struct {
	Format  int    `json:"format"`
	Version uint64 `json:"version"`
	Value   Value  `json:"value"`
}

// NewJSON returns a document whose object is {"format": format, "version": N, "value": VALUE}.
func NewJSON[Value any](store bucket.Bucket, key string, format int) Document[Value] {
	return Document[Value]{Bucket: store, Key: key, Codec: Codec[Value]{
		Encode: func(value Value, version uint64) ([]byte, error) {
			return json.Marshal(jsonEnvelope[Value]{format, version, value})
		},
		Decode: func(data []byte) (Value, uint64, error) {
			var stored jsonEnvelope[Value]
			err := envelope.UnmarshalJSON(data, format, &stored)
			return stored.Value, stored.Version, err
		},
	}}
}
