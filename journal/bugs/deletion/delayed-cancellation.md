# A delayed cancellation undid a repeated delete request

**Found by** a review of the code; an independent tester (a model) reproduced it by delaying the cancellation's PUT. The repetition got 204,
and then the lines were visible again.

**Cause.** A repetition committed nothing, and a cancellation had no base version.

**Fix.** A repetition records a change under the request's ID, which the cancellation checks. Other requests of the tenant do not conflict.

**Cost.** Each repetition writes the settings.

**Test.** `TestLateChangeOfAnyKindCannotUndoALaterOne`, case `cancel after repeat`.
