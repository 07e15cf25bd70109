/** Adapters to the libraries for domain names. Loaded with the optional libraries. */
package tessera.formats.domains;
