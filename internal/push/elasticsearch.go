package push

import (
	"errors"
	"slices"

	"ringlog/internal/status"
)

const (
	indexLabel = "index"
	// maxDocumentIDBytes is the limit of Elasticsearch.
	maxDocumentIDBytes = 512
	documentIDName     = "_id"
)

// BulkActions holds the names of the actions of a bulk request. An item of Rejection.Items has the index of its action.
var BulkActions = [...]string{actionIndex: "index", actionCreate: "create", actionUpdate: "update", actionDelete: "delete"}

const (
	actionIndex = iota
	actionCreate
	actionUpdate
	actionDelete
)

var (
	elasticsearchLabelNames = []string{indexLabel}

	errUnsupportedAction = errors.New(`the actions "update" and "delete" are not supported; expected "index" or "create"`)
	errLongDocumentID    = errors.New(`"_id" exceeds the limit of 512 bytes`)
)

// bulkAction is the line that precedes a document, such as {"index": {"_index": "name", "_id": "1"}}.
type bulkAction struct {
	kind      byte
	index, id []byte
}

// decodeBulk reads pairs of an action line and a document line. As in Elasticsearch, an invalid document rejects only its
// item, and an invalid action line the whole request, since it may be a document without an action. The line after an action
// is its document even if it is blank, so that an invalid document cannot shift the later pairs.
//
// An ID is stored as metadata, and so is part of its entry's identity. In the origin, it would reorder equal timestamps.
func (d *Decoder) decodeBulk(request *Request, message []byte) {
	e := d.beginEvents(request, message, elasticsearchLabelNames, nil)
	d.hasEntryIDs = true
	keepsRejected := request.Mapping != nil && request.Mapping.KeepsRejected
	var items []byte
	var action bulkAction
	expectsDocument := false
	for range e.readLines() {
		if !expectsDocument {
			if !e.json.hasContent() {
				continue
			}
			action = e.readBulkAction(request.usesCurrentRules())
			if expectsDocument = action.kind != actionDelete; expectsDocument || e.err != nil {
				continue
			}
		}
		items, expectsDocument = append(items, action.kind|e.decodeBulkItem(action, keepsRejected)), false
	}
	if expectsDocument || len(items) == 0 {
		d.fail(status.Errorf(status.InvalidArgument, "the bulk request ends after %d items; expected an action line and a document line", len(items)))
	}
	d.batch.Rejection.Items = viewString(items)
}

func (e *eventDecoder) readBulkAction(ignoresFurtherMembers bool) (action bulkAction) {
	s := e.json
	s.expect('{')
	start := s.offset
	kind := slices.Index(BulkActions[:], viewString(s.readString()))
	if kind < 0 {
		s.offset = start
		s.failExpecting(`the action "index" or "create"`)
		return action
	}
	action.kind = byte(kind)
	s.expect(':')
	for key := range s.readMembers() {
		switch value := s.readText(); string(key) {
		case "_index":
			action.index = value
		case documentIDName:
			action.id = value
		}
	}
	for ignoresFurtherMembers && s.consume(',') {
		s.readString()
		s.expect(':')
		s.skipValue(1)
	}
	s.expect('}')
	s.expectLineEnd()
	return action
}

func (s *jsonScanner) expectLineEnd() {
	if s.hasContent() {
		s.failExpecting("the end of the line")
	}
}

// decodeBulkItem reads the document of action, if it has one, and returns the flags of its item.
func (e *eventDecoder) decodeBulkItem(action bulkAction, keepsRejected bool) (flags byte) {
	e.eventLabels[serviceNameIndex+1].value = action.index
	if action.kind == actionDelete {
		e.addDocument(nil, errUnsupportedAction)
		return ItemRejected
	}
	start := e.json.offset
	line := e.readObject()
	e.json.expectLineEnd()
	cause := e.takeSyntaxError()
	switch {
	case isActionLine(line):
		e.fail(status.Errorf(status.InvalidArgument, "expected a document at byte %d, found the action line %.100q", start, line))
		return ItemRejected
	case action.kind == actionUpdate:
		e.addDocument(nil, errUnsupportedAction)
		return ItemRejected
	case len(action.id) > maxDocumentIDBytes:
		e.addDocument(line, errLongDocumentID)
		return ItemRejected
	}
	// A truncated ID would not distinguish its entry.
	if len(action.id) == 0 || len(documentIDName)+len(action.id) > e.limits.MaxMetadataBytes || e.limits.MaxMetadataPairs == 0 {
		e.hasEntryIDs = false
	}
	e.addMetadata(viewBytes(documentIDName), action.id, rankRecord)
	timestamp := e.beginDocument(cause)
	// The timestamp is part of an entry's identity, and each resend has another arrival time.
	if timestamp == missingTimestamp && len(action.id) > 0 {
		e.invalidate(`a document with an "_id" requires a time, such as in the field %.100q, so that a resend is stored once`, e.fields[0].path)
	}
	if e.addEvent(timestamp, line) {
		return 0
	}
	if keepsRejected && e.keepRejected(timestamp, line) {
		e.hasEntryIDs = false
		return ItemRejected | ItemKept
	}
	return ItemRejected
}

// decodeDocument reads the one document of a request to the index API.
func (d *Decoder) decodeDocument(request *Request, message []byte) {
	e := d.beginEvents(request, message, elasticsearchLabelNames, nil)
	line := e.readObject()
	if e.json.expectEnd(); e.err == nil {
		e.addDocument(line, nil)
	}
}
