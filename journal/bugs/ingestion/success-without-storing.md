# A push in a neighboring format got a success status, and was not stored

**Found by** two independent testers (models), on push formats (query-leads/Q1) and on clients.

**How it showed.** Loki JSON on the OTLP path, and OTLP with the former `instrumentationLibraryLogs`, got 200 and stored nothing.
A legacy entry with `message`, and an OTLP JSON `body` that is a plain object, were stored as empty lines. A legacy entry lost its
`structuredMetadata`.

**Cause.** The decoders skipped unknown fields without noticing that nothing else was there.

**Fix.** An OTLP message without children that has an unknown field is reported: with 400 if the export has no record, and
otherwise as a partial success. Unknown fields beside records are still ignored, as OTLP requires. A plain object is kept as text,
and the unknown members of a JSON record without a body as metadata. A legacy entry with another member in place of `line` is
rejected, and its metadata is read.

**Tests.** `TestExportWithOnlyUnknownContentIsRefused`, `TestUnknownContentBesideRecordsIsReportedOnlyWhereItReplacesThem`,
`TestContentInAnUnknownFormIsKept`, `TestLegacyEntryWithAnotherMemberThanLineIsRejected`.

**Follow-up.** An independent tester (a model), on this fix, found that an empty unknown member got 400, and that legacy metadata
of a wrong type failed the whole push. The first is ignored, and the second rejects its entry.
`TestLegacyMetadataOfAnotherTypeRejectsOnlyItsEntry`.
