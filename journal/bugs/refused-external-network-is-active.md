# An external network that Tern refused stayed `ACTIVE`

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** `gateways` named a switch that Tern lacked. A refused subnet or group showed nowhere either.

**Cause.** A status looked only for a refusal of its own kind and name.

**Fix.** A network is in `ERROR` if Tern refuses it, a subnet of it, that subnet's stand-in router, or a group of its ports.

**Test.** `test_operator`: `test_an_external_network_whose_gateway_tern_lacks_is_in_error`. The tests of a refused router and a refused group await that status too.
