# A blank `tenants:` opened a private external network to every tenant

Status: fixed

**Found by** the tester of the clients.

**How it showed.** With the list's last entry commented out, `--diff` said `tenants: - bank`. After `apply`, a tenant that was never listed put its router on the network.

**Cause.** A blank list passed as harmless, and was sent as `null`. For `tenants`, which came later, `null` means all. The diff printed an absent list like an empty one.

**Fix.** A blank list is sent as `[]`. The diff, `audit` and the new column of `get` print an absent `tenants` as `(all)`.

**Test.** `OperationFilesTest.aBlankListAdmitsNobodyAndOnlyAWrittenNullResetsIt` and `DiffTest.aNetworkThatOpensToAllDoesNotReadAsOneThatCloses`.
