# A second revert to one moment lifted a lock and a quota

Status: fixed

**Found by** the independent check in the middle of 0.8.0. It was never released.

**How it showed.** A tenant was deleted and put back. An operator then locked a port and set a quota, and deleted it again. The same revert brought the port back bound, enabled and unlocked, and named nothing as not restored. One port did the same.

**Cause.** Restraints came from the deletion of the resource that existed at the moment. What a revert makes has new keys.

**Fix.** The way back also notes the tenants that reverts have made under the name, and the latest port of each name in them. A tenant takes the latest one's quota and share. A port takes the later one's lock and limits, or else its own, since a tenant may have made that later port itself.

**Test.** `RevertPlanTest.norIsOneOnWhatWasPutBackAndDeletedAgain`.
