/**
 * What stores across a network share: calls that can be given up, run side by side, or read ahead.
 */
package tessera.formats.remote;
