# Revived tokens, ignored parameters and the operator token file

- **A repair or a restore could revive a revoked token**, and nothing shows whether it did. The root now has `tokens_unconfirmed`. It blocks
  only reads with a token: agents drop refused pushes, the review needs operator requests, and a read without a token revives nothing.
- **`GET /admin/tokens?tenant=` listed every tenant**, because admin endpoints ignored unknown parameters. Each route now lists its own.
- **`--operator-token-file` was read once.** Each operator request now reads it, which needs no watcher and follows Kubernetes' swap of a
  symbolic link. Keeping the last token while the file is missing or empty was rejected: an operator who deletes a leaked token expects it to stop.
- **A repair deleted the pages of a later release** if the root was missing too, and a node overwrote a version file of a later format.
  Both now fail with the unsupported version.
