# A page token of `ListSessions` is the ID of another token's session

**Found by** a review of the listings. **Cause.** The page was cut before the sessions that the caller may not see were removed, and a gateway's own token can name any session.

**Fix.** The token is the ID of the page's last session. If a range has no visible one, the control node reads on, with pages that grow fourfold. An encrypted token was rejected, because every control node would need the same key.

**Test.** `control.TestPageTokenNamesOnlyAVisibleSession`.
