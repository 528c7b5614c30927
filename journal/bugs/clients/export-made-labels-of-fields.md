# An export made stream labels of parsed fields and metadata

**Found by** an independent tester (a model), on clients, with a mock that ignores `X-Loki-Response-Encoding-Flags`. 300 lines of one stream were imported as 300 streams.

**Cause.** Such a server returns all labels of a line as its stream, and the export did not check that.

**Fix.** The labels of a line without fields must be those of a stream in `/series`, or the export fails with the cause. Moving the other labels to the metadata would be a guess: the
response does not tell parsed fields from metadata.

**Cost.** Up to one listing for each page that has such lines. Lines with structured metadata cannot be exported from such a server.

**Test.** `TestExportRefusesFieldsAmongTheStreamLabels`.
