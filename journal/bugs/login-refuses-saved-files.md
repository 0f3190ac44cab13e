# `login` refused a token in UTF-16, and a CA file with a byte order mark

**Found by** the independent test of the operator's tools. PowerShell's `>` writes UTF-16, and the errors did not name that cause.

**Fix.** Both inputs pass through the decoder of `vm import`. That test also found that `gateway drain --deadline` refused the days that `--ttl` accepts, and it now has the same parser.

**Test.** `TestLoginReadsFilesWithAByteOrderMark`.
