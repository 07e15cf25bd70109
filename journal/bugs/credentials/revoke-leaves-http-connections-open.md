# Revoking left HTTP connections open

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `revoke-leaves-http-connections-open`. No request got through, but the connections stayed for up to a minute.

**Cause.** The network forgot a connection once it had handed it to the HTTP API.

**Fix.** It keeps a list of them, and closes those whose credentials are revoked or expire. A new connection with such credentials still gets its 401.

**Test.** `NettyNetworkTest.revocationClosesAnIdleHttpConnection`. **Cost:** none. **Affected:** nothing.
