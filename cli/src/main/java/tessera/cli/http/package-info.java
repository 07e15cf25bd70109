/**
 * The HTTP API that docs/http-api.md describes. Every controller serves it on its main port, and
 * forwards each request to the leader together with the identity of the client's certificate.
 */
package tessera.cli.http;
