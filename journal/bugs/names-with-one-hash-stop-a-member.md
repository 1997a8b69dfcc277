# Two tenants or switches whose names had one hash stopped an input controller

Status: fixed

**Found by** the list of known bugs, by reasoning.

**How it showed** It was never seen. The hash has 64 bits and a random seed.

**Cause** The directory held one name for each hash, and threw at the second.

**Fix** A name whose hash is taken goes into a small map, which a look-up reads after a miss.

**Test** `DirectoryTest`, with a hash of two values. It fails without the fix.
