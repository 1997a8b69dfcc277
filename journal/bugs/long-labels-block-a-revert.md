# A revert of 8,000 ports with long labels was too large, though its dry run passed

Status: fixed

**Found by** three testers, in 0.8.0.

**How it showed.** It got "the change is too large to save; split it", and a revert cannot be split.

**Cause.** The log's 8 MiB counted a command's plain bytes, and only on saving.

**Fix.** The 8 MiB count what is sent, which is deflated. The plain command may have 16 MiB. The plan checks both, so a dry run agrees, and the refusal advises an export.

**Test.** `PuttingBackTest.aRevertOfLongLabelsIsSavedOrItsDryRunIsRefused`.
