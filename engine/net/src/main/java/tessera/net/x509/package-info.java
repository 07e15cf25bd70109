/** The only code that uses Bouncy Castle. It is loaded by name, with that library, when needed. */
package tessera.net.x509;
