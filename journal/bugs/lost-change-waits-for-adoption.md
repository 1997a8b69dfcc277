# The steps of a restore did not say that some lost changes must wait for the adoption

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** An outside address had gone to another tenant after the backup. Applying that again, in step 5, got a 503 until step 6.

**Cause.** An address passes to another tenant only once every gateway has confirmed its release, which one that is not adopted cannot.

**Fix.** The manual gives the order. The refusal stays, since a gateway that is not adopted may still send that address's traffic to the former tenant.

**Test.** None: the behaviour is unchanged.
