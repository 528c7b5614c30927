package shred

import "github.com/zeebo/xxh3"

// ValueLister calls visit with each value of a label in the rows of a column. It may also visit other values.
// isComplete is false if it cannot list them all.
type ValueLister func(column Column, visit func(value []byte)) (isComplete bool, err error)

// VisitValues is the ValueLister of a label that is the column itself.
func (c Column) VisitValues(visit func(value []byte)) (isComplete bool, err error) {
	r := c.reader
	r.rebuildBatches(c.root, r.selectAllRows(), func(values batch, _ int) {
		for index := range values.spans {
			visit(values.getString(index))
		}
	})
	return r.err == nil, r.err
}

// BuildValueSketch returns a sketch that supports only MayHaveValue, and which rules out nothing if the values are too many or incomplete.
func (c Column) BuildValueSketch(listValues ValueLister) (*Sketch, error) {
	r := c.reader
	if r.rowCount > maxSketchValues {
		return &Sketch{}, r.err
	}
	r.sketchValues = r.sketchValues[:0]
	isComplete, err := listValues(c, func(value []byte) {
		if hash := uint32(xxh3.Hash(value)); len(r.sketchValues) == 0 || hash != r.sketchValues[len(r.sketchValues)-1] {
			r.sketchValues = append(r.sketchValues, hash)
		}
	})
	if !isComplete || err != nil {
		return &Sketch{}, err
	}
	return &Sketch{values: r.buildFilter(r.sketchValues, idFormat)}, r.err
}

// MayHaveValue returns false only if the ValueLister of s, a result of BuildValueSketch, did not visit value.
func (s *Sketch) MayHaveValue(value string) bool {
	return s.values.mayContain(uint32(xxh3.HashString(value)), idFormat)
}
