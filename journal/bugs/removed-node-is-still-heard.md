# Controllers take a removed node's certificate

Status: fixed

**Found by** a reading of the manual, which admitted it.

**How it showed.** A removed logical or chassis controller could still dial every port of the cluster. With its key, one could read every tenant's configuration and confirm installs.

**Cause.** A port asked only for a certificate of the authority, and of the right layer.

**Fix.** Each port closes a link whose certificate names a node that the map has removed, also an open one. Only the link for the map stays, so that the node can say why it has no shards. `tern node add` no longer picks a removed name. A name that the operator gives again makes the old certificate work, unless [`ca.revoking` is installed](reused-name-revives-removed-node.md). [Switches](removed-node-drives-switches.md) are another matter.

**Test.** `NodesTest`.
