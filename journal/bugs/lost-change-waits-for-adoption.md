# The steps of a restore did not say that some lost changes must wait for the adoption

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** An outside address had gone to another tenant after the backup. Applying that again, in step 5, got a 503 until step 6.

**Cause.** An address passes to another tenant only once every gateway has confirmed its release, which one that is not adopted cannot.

**Fix.** The manual gives the order. The refusal stays, since a gateway that is not adopted may still send that address's traffic to the former tenant.

The product cannot take such a change earlier and still keep tenants apart. Gateways are adopted one by one, and one may be cut off for good, so the
new tenant's rules could go live on one while another still answers for the former tenant. An `ofport` is the same, between a switch and those that send to it.
Saving the change and holding back its rules would keep the guest waiting for the same confirmations. It would spare only the second sending, and needs a new state of a resource.

**Test.** None: the behaviour is unchanged.
