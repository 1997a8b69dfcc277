# After its datapath id was corrected, the status called a living switch deleted

Status: fixed

**Cause** The former datapath stays as a deleted switch of the same name, until it is emptied or forgotten.

**Fix** The status lists it in `former_datapaths`, with its id, and words its reason likewise.

**Test** `AwaySwitchTest`.
