/** Numbers as ASCII text, written straight into byte arrays. */
package tessera.engine.text;
