# An HTTP drop ignored a version in its body

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `http-drop-ignores-version-in-body`.

**Cause.** Endpoints that take no body never looked at it.

**Fix.** They accept only no body, or an empty object, and answer 400 otherwise.

**Test.** `HttpApiIT.badRequestsGetAStatusAndAReason`.

**Cost.** None.

**Affected.** A `DELETE` with the version in its body dropped the latest version, whichever that was.
