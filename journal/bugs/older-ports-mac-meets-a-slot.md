# An older port with a reserved MAC could still get colliding rules

Status: fixed

**Found by** the reader of the journal, in [the first fix](port-takes-a-shared-address-mac.md).

**How it showed** Only in a test: the port kept its MAC, and then it or a neighbour got the pair that this MAC stands for.

**Cause** Only a new MAC was checked.

**Fix** From level 8, a change of a port that brings the two together is a 409, and so is beginning a migration of either. The error says which MAC to replace. Two that are together already can still be edited.
The first fix missed a whole subnet that moves to another network, since its ports go along unexamined. A subnet with such a port, or with any pair, now has each of its ports checked.

**Test** `SharingMacsTest`.

**Cost** Such a port needs another MAC before it migrates. A subnet with address pairs takes longer to move.
