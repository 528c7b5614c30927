# The bucket is the only root of trust

**Found by** the developers (models), and listed as K41 and K42. Both are still open.

**K41: whoever reads `cluster/ca.json` can act as a node.** A new node has nothing but its bucket credentials, so whatever lets it
join also lets any other reader of the bucket join. Certificates that expire would not help, since the reader can issue new ones.
A fix needs a second secret on every node, which is a new required setting: no cluster of 7bdbd10 would start after the upgrade.
Such a reader can already read every flushed line. A bucket policy can deny `cluster/ca.json` to all but the nodes, and
`admin rebind` replaces the authority. Expected failure: `TestReaderOfTheBucketCannotIssueNodeCertificates`.

**K42: a copy at the original's URL.** If the copy has the same URL and the same objects, and no node of the original answers, a
node sees exactly what it sees after a restart of the whole cluster, which must succeed. Only a running node can show the
difference, and the start asks up to three. Expected failure: `TestCopyAtTheURLOfTheOriginalIsRefused`.

The argument about K41 was wrong, since a node can write to the bucket and a reader cannot. See [node keys](node-keys.md).
