# The Neutron driver took a stranger's JSON for Tern's answer

Status: fixed

**Found by** reading, after the same fault in the command line.

**How it showed.** A 200 with any JSON counted as a saved change, so its marks were dropped. Any JSON with a 404 counted as a missing resource, and with another 4xx as a refusal.

**Cause.** The client went by the status alone.

**Fix.** A success needs the fields of its route, and a refusal a problem's type. After anything else the next controller is asked, and the work stays due.

**Test.** `test_client`: `test_a_strangers_json_is_no_answer`.
