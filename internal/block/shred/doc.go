// Package shred stores columns of strings, such as log lines, without loss, and searches them without rebuilding them.
//
// A column is a tree of nodes. Each node is a sequence of strings, which it defines by those of its children:
//
//   - a shapes node: each string is one of a few sequences of literals and of strings of its children;
//   - a list node: each string is the concatenation of some consecutive strings of its child;
//   - a dictionary node: each string is any string of its child;
//   - a leaf: texts, numbers, or hexadecimal IDs.
//
// The encoder chooses the tree by heuristics (encoder.go, sample.go, package lexer). For log lines, the root has a shape for each
// sequence of keys and a child for each field. An array or a stack trace is a list, whose items have shapes again. A
// reader knows none of these rules: it relies only on the four definitions above.
//
// Each node type implements two things. It returns a batch of its strings (rebuild.go); one row, some rows and all rows
// are rebuilt in this one way. And it tells what its strings do to a partial match of a literal, which search.go explains.
//
// The structure of the tree is in SectionDirectory, and the bulk of the data in the other sections, by kind, so a search
// reads only the kinds in which its text can lie. docs/formats/lines.md specifies the bytes.
//
// Version 2 has the same nodes with a few other fields, so the same Reader reads it; see the uses of Reader.isVersion2.
package shred
