/** Parses expressions with Trino's grammar. It is among the optional libraries. */
package tessera.formats.sql;
