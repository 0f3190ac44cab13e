# Open: a drain during a short outage is reported as `gateway_lost`

**Found by** the review of the journal.

**Cause.** The returning client gets only a RST, and asks its gateway for the cause only after an outage of 10 s.

**Not tried.** Asking after every silence of 2.5 s would also apply to a gateway that freezes and is then killed. All its sessions would query for up to 2 s, within the 5 s that their resets may take. The session is reset either way, and only the code is wrong.
