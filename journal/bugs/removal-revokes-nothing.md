# `tern node remove` revokes nothing if the cluster file already lacks the node

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The operator struck a node out of the file, and then removed it. The command said that `ca.revoking` voids the certificate, but OpenSSL took it.

**Cause.** Only names in the file were revoked. A command that was killed between editing the file and revoking ended the same way.

**Fix.** Each node that the cluster has removed is revoked, before the file is edited.

**Test.** `NodesTest`.
