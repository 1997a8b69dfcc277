# A loss of power empties the keys that `tern init` and `tern certs` have just written

Status: fixed

**Found by** the tester of the operator's tools, by reading.

**How it showed.** The tester's ext4 lost nothing, since it writes a file out when that replaces another. Mounted with `noauto_da_alloc` and shut down 6 s after the commands had returned, it left `ca.key`, `ca.pem`, the cluster files and the nodes' keys empty.

**Cause.** They were written and renamed with no sync.

**Fix.** Each is synced before it gets its name, and its folder after. The same trial then lost nothing.

**Cost.** Two syncs for each such file.

**Test.** `FoldersTest`.
