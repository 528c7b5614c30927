# A node with credentials from a pipe waited forever

With `--bucket-credentials-file <(command)`, the check at the start consumed the pipe. Every later read was empty, and the node
waited for the bucket with `section "default" does not exist`. The file is read again so that keys can rotate, so a pipe is now refused
at the start, with the alternatives.
