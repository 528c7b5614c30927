# Damage delayed the rebuilds of ledgers, and other tenants' longer retentions

**Found by** an independent tester (a model), in the review of the fix for late uploads of expired lines. With several lost ledgers, each rebuild but the last took 45 s instead of 0.1 s.
Beside a corrupt level-0 object, another tenant's longer retention took 15 s.

**Cause.** The check that precedes the storing of possible late copies repeated a publication that damage had failed, until its timeout. It held the lock of longer retentions meanwhile.

**Fix.** That check ends at the first such failure after 0.5 s. A longer retention itself still retries until its timeout.

**Cost.** If the damage ends within those 45 s, the copies are stored without the check, as they are with lasting damage. A longer retention can still wait some seconds for one attempt.

**Test.** `TestHideLateCopiesRetriesDamageOnlyBriefly`.
