# A member that had been away advised deleting a tenant that was put back

Status: fixed

**Found by** two testers, in 0.8.0.

**How it showed.** A deleted tenant was reverted while one member was down. A second revert there got a final 409: "another has its name now; delete that one first". The same came with no fault, if two reverts had each made a tenant of one forerunner.

**Cause.** A leap does not say which tenant a revert made of which, and only the direct line was followed.

**Fix.** A tenant that was made inside a leap gives a 410. Two tenants are the same if they have one origin, for which the search reads on past the moment when it must (`WayBack.sharesOrigin`).

**Test.** `RevertPlanTest.aTenantThatWasPutBackUnseenIsNotCalledAStranger` and `norAreTwoThatCameOfOne`.

**Wrong guesses.** The first fix still took a quota from any tenant that a revert had made under the name. The model of reverts showed one that came of a stranger.
