# One tenant's labels could fill the heap, and all tenants' could outgrow a snapshot's block

Status: fixed

**Found by** the tester of storage, as a lead. It was not run.

**How it showed** By arithmetic: 70,000 resources with 32 labels each take several hundred MB in every input controller. Past 2 GB in all,
no snapshot could be written.

**Cause** Labels were bounded for each resource only, and were written as one block.

**Fix** A snapshot has them in blocks of 16,384 resources, which 0.4.0 reads too. From feature level 6 a tenant's labels and descriptions
may count as 32 million characters. Only growth is refused.

**Test** `NotesTest.aTenantsNotesAreBoundedTogether`, which fails without the fix, and `anImageHasThemInSeveralBlocks`.

**Cost** A new limit.
