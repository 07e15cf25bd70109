# Under systemd, a controller that could not bind its dashboard stayed down

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. If the port of `--dashboard` was in use for a moment, or its address was not up yet, the controller exited with 2. The systemd unit does not restart after that status.

**Cause.** The failure counted as bad input, unlike a failure to bind the controller's other ports.

**Fix.** It exits with 1, as for those.

**Test.** `ExitStatusIT.aDashboardPortThatIsInUseIsNoBadInput`. **Cost:** with a mistyped host it is restarted until that is corrected. **Affected:** no results or data.
