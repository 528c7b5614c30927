package model

// FirstOccurrenceName is the name of a metadata pair of POST /import/push that is not stored. Its value is the Entry.Occurrence of the
// first of the equal entries in the push, if earlier pushes have had such entries. No stored pair has this name, which is invalid.
const FirstOccurrenceName = "#first_occurrence"
