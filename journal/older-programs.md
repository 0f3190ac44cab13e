# Ending support for programs older than 19bcf43

**Problem.** Three holes existed only for old versions. Any host could take a VM from an agent without grants. A draining gateway of 0.1.0 ignored a host's removal. And whoever had a backup could prove a false CA to a token of 0.1.0. Meanwhile the upgrade tests used fc94469, and none used the last two releases.

**Programs.** The exemptions and the paths for agents without receipts are deleted. Left at that, an old agent would register and then fail at its first migration. So control nodes refuse a registration without `supports_fallback_grants`, which only 19bcf43 and later set. All capability fields are still sent, since 19bcf43 reads them.

**Tokens.** Refusing them would have forced a replacement of every old token, for a flaw that only `login` has. `login` now asks for `--ca-file`. The check with the token's hash stays as a second condition beside the pin: a removed control node still has a certificate of the pinned CA, but not the hashes of later tokens. Clients of 19bcf43 also require it.

**Data.** `test/upgrade` has a store, a backup and the agents' state of each release, about 40 KiB each, recorded by that release's programs with its own listings as the expected result. Building three releases in each run would cost minutes and need the Git history. The fixtures include their CA, because node certificates expire in two years. They have no libvirt domain, and one control node.

**What the deletion showed.** The fake agent of the path tests answered MTU probes as an old agent does, by sending none. With a real one, `VM.MoveTo` sends such a probe just before it asks whether the path has been without a probe for 200 ms. So the reset of a quiet path's window after a move almost never happens, and only that fake made its test pass. Swapping the two steps would enable it, but changes how fast transfers resume, and every benchmark so far ran without it. It is left for a measurement. The test now checks the fleet's share of the window on a new path.
