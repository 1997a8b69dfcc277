# A new node is certified with a lost machine's key

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** After `tern node remove chassis-2`, `tern node add` chose that name again and signed the old key for the new host. Replacing the authority then voided nothing.

**Cause.** The pair stayed in the operator's folder, and an existing key is signed again when its host changes.

**Fix.** `remove` deletes the pair. `add` gives a new key to any node that the cluster file does not list, which covers the pairs that 0.6.0 left. A controller that stays in the file and only moves keeps its key, as the manual says.

**Test.** `NodesTest`.
