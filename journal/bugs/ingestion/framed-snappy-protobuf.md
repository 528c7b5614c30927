# Loki protobuf with `x-snappy-framed` always got 400

**Found by** an independent tester (a model), on clients (clients/C13).

**How it showed.** With or without a snappy block inside the frames.

**Cause.** On Loki protobuf, both snappy encodings were taken to name the block.

**Fix.** The frame magic selects the framed format, whose content may be the message or a block.

**Tests.** `TestLokiProtobufInTheFramedSnappyFormat`.
