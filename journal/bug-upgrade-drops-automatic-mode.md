# An upgrade dropped a declared automatic mode

**Found by** an independent test of the fixes of the clients and of revocation.

**How it showed.** A task that was submitted while one server ran 0.1.0 lost its mode. A drain restarted it from an empty directory, and its retry got `already_exists`.

**Cause.** To match retries through old servers, a server cleared the mode until the upgrade ended. Upgraded nodes take a task without one for explicit.

**Fix.** Until then a declared automatic mode is refused, as the explicit one is.

**Test.** `TestResubmissionMatchesAcrossUpgradeAndKeyRotation`.
