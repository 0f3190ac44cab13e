# `ovgate ssh -S PATH -O exit VM` left the tunnel of `USER@VM` running

**Found by** the independent test of the ssh fixes.

**Symptom.** After `ovgate ssh -fNM -S PATH -L ... alice@db`, the command `ovgate ssh -S PATH -O exit db` found no socket. It works with OpenSSH, and worked with 0.2.0.

**Cause.** The socket's name had a digest of the user and the port, which now also applied to `-S`.

**Fix.** With `-S`, the name depends on the scope and the expanded path only. As in OpenSSH, `%r` and `%p` separate users and ports.

**Test.** `sshconfig.TestSocketFlagSelectsAMasterWithoutItsUserAndPort`.
