# An external network's tenants, ranges and addresses

All of this was decided by reasoning, and nothing was measured.

**`tenants` holds references, not names.** With names, a typing error would pass unseen, and a later tenant of the same name would inherit the right. The price is that a listed tenant's deletion edits the network, which saves all its
routers and floating IPs again. An empty list admits nobody, or deleting the last tenant would open the network to all. A `put` keeps the list for the same reason: a program from before the field would have opened it.

**A tenant that uses the network cannot be taken off the list.** The alternatives were to delete its addresses, which cannot be undone, or to leave them, so that the list would not say who has access.

**A further range changes no rule of those who have no address in it.** Making every range on-link for every router would cost up to 64 rules for each, and rewrite them all for a new range.
So an address from a further range brings one rule, for its own router. A guest thus reaches its own tenant's floating IPs directly, and those of others perhaps through the physical router.

**Addresses are listed in runs.** A pool may have 16 million. The listing cuts it only where a status can change, and asks the allocator's own guard about the first address of each piece.
