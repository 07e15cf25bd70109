/** Numbers as ASCII text, written straight into byte arrays. */
package tessera.core.text;
