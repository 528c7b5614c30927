package frame

// BeginFields is Begin for fields without a version and a checksum, which Decoder.Resume reads.
func (e *Encoder) BeginFields(dst []byte, codec Codec) {
	e.buffer = dst
	e.codec = codec
}

// EndFields returns the buffer that was passed to BeginFields, extended by the fields.
func (e *Encoder) EndFields() []byte {
	buffer := e.buffer
	e.buffer = nil
	return buffer
}

// DecodeColumn decodes fields, which hold one column and nothing else, into values.
func DecodeColumn[Value Integer](d *Decoder, fields []byte, values []Value) error {
	d.Resume(fields)
	readColumn(d, values)
	return d.End()
}
