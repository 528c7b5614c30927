# Creating many tokens at once delays pushes (open)

**Found by** a developer (a model), who [measured](../../decisions/onboarding.md#bulk) delays of 0.2 to 1.3 s for 30,000 tokens.

**Cause.** A request waits until its node has the newest version of the settings, and the node decodes all changed pages of that version first.

**What a fix needs.** A node would load first the pages of the request's tenant and token. A version would then be partly loaded, while votes and revocations rely on whole ones. That was not attempted.

**Test.** `TestRequestDoesNotWaitForTheLoadOfNewTokens` is expected to fail. It counts the tokens that a request waits for, not the time.
