package block

import "ringlog/internal/block/shred"

// ReadMetadataNumbers is shred.Column.ReadNumbers for the metadata name. If ok is true, every row has that metadata.
func (r *Rows) ReadMetadataNumbers(dst []float64, name string, rows []uint32) (numbers []float64, ok bool, err error) {
	index, isFound := r.metadataNames.find(name)
	if !isFound || !r.info.hasFrame(firstMetadataFrame) {
		return dst, false, nil
	}
	reader, err := r.openMetadata()
	if err != nil {
		return dst, false, r.explainError(err)
	}
	column := reader.GetColumn(index)
	shapes, err := column.ReadShapes()
	if err != nil || len(shapes.Shapes) != 1 || len(shapes.Shapes[0]) != 1 {
		return dst, false, r.explainError(err)
	}
	piece := shapes.Pieces[shapes.Shapes[0][0]]
	if len(piece.Literal) > 0 || piece.Class == shred.ClassNone {
		return dst, false, nil
	}
	numbers, ok, err = column.ReadNumbers(dst, piece.Field, rows)
	return numbers, ok, r.explainError(err)
}
