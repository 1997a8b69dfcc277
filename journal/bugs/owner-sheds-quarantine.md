# A project lifted a quarantine by changing `device_owner`

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** After `network:dhcp` and back, the port was unlocked and enabled.

**Cause.** Tern holds no port for that owner, so the driver deleted it and made it again.

**Fix.** A locked port stays, disabled, for as long as Neutron has it.

**Test.** `test_operator`: `test_a_quarantine_outlasts_another_device_owner_but_not_the_port`.
