/** Users' expressions, as trees that can compute and do nothing else. */
package tessera.formats.expressions;
