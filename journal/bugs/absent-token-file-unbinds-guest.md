# A binding failed for good while the token's file was being replaced

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** Nova updated a running port in that moment. It stayed `binding_failed`, and its guest was cut off.

**Cause.** The file's `OSError` passed the handler that treats an outage as no verdict.

**Fix.** A file that is absent, or holds anything but one token, counts as an outage.

**Test.** `test_client`: `test_a_token_file_that_is_being_replaced_is_no_verdict`.
