# Secrets of receiver URLs were shown

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** `--json` had passwords. Logs and the audit log had keys in a user name or a query.

**Cause.** Responses had the raw setting, and `url.URL.Redacted` hides only a password.

**Fix.** All use `redact.URL`. A setting with the placeholder is refused, so that a copied response cannot replace a secret.

**Tests.** `TestReceiverURLsAreValidatedAndPrintedWithoutPasswords`, `TestDeliveryErrorsOmitTheSecretsOfTheURL`,
`TestResponsesHideTheSecretsOfReceivers`.
