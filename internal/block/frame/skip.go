package frame

// SkipColumn passes over a column of count values without decoding it.
func (d *Decoder) SkipColumn(count int) {
	if count == 0 {
		return
	}
	d.readUvarint()
	for range d.ReadCount(8) * ((count + planeChunkValues - 1) / planeChunkValues) {
		d.ReadSlice()
	}
}

// SkipStrings passes over a list of count strings without decompressing it.
func (d *Decoder) SkipStrings(count int) {
	d.SkipColumn(count)
	d.SkipColumn(count)
	d.SkipBytes()
}

// GetUnread returns the unread fields for Resume. They alias the frame.
func (d *Decoder) GetUnread() []byte { return d.data }
