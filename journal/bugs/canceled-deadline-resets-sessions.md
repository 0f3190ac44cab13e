# A canceled deadline still reset sessions

**Found by** the independent check of clients' histories, and the independent test of the store.

**Symptoms.** With the gateway's link to one control node cut, `gateway undrain` succeeded, and 6 to 8 of 30 sessions were reset afterwards. And a gateway that had postponed a deadline reset its sessions at its first contact with a restored store, which lacked that drain.

**Causes.** An undrain reported success after 2 s without a confirmation, while a gateway enforces a deadline for 3 s without contact. And any contact counted, whether or not that store had the drain.

**Fix.** An undrain that may cancel a deadline succeeds only once every live process has confirmed it. Otherwise it fails with `deadline_exceeded` after 8 s, and stays stored. The gateway checks the deadline again for each session that it resets. It enforces a deadline only while its current stream lists that decision.

**Rejected.** Waiting 3 s and then reporting success: an old disk could lose the undrain, which no process knows, and the deadline would return.

**Cost.** Such an undrain of a cut-off gateway must be repeated to get exit status 0. Sessions can still be reset while the command runs.

**Tests.** `TestCutOffGatewayPostponesItsDeadline`, which expected exit status 0 and now expects the error, `TestRestoreEnforcesNoDeadlineThatItUndoes` and `TestDeadlineCountsOnlyWhileTheStoreHasIt`. The restore case is a race, so its end-to-end test can pass without the fix, and did in one run.

## The fix made harmless undrains fail

**Found by** the independent check of clients' histories. An undrain of a cut-off gateway failed after 8 s whenever the previous decision was unconfirmed, even if there had never been a deadline. The record now notes a canceled deadline until a later decision finds it confirmed, and only that or a known deadline needs the confirmation (`TestUndrainNeedsConfirmationOnlyAfterADeadline`).
