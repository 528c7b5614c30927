# The documented repair left earlier backups damaged

After an operator deleted a corrupt object of a backup, the next backup uploaded it under its own number. The earlier inventories still
named the old number, so their restores failed, an unfinished one could not continue, and `prune --keep 7` refused.

Restore, verify and prune now replace a lost entry with the newest stored object that has its key, size and checksum.
