# Commands believed any JSON object that came with a 200

Status: fixed

**Found by** trying 0.7.0 as operators run it.

**How it showed.** A gateway answered `{"message": "sign in"}` in the cluster's place. `token revoke` printed "Revoked", and `apply` "Saved in group 0".

**Cause.** The client asked only for an object.

**Fix.** `Proof` lists the fields that each route's success has. Without them a write is in doubt, and a read fails. A header that marks Tern's answers would be simpler, but 0.7.0 sends none.

**Test.** `DoubtfulAnswersTest.aStrangersJsonIsNoSuccess`. `ProofTest` demands a line for each route of the OpenAPI document.
