/** Harmonic centrality, estimated by HyperBall. */
package tessera.jobs.harmonic;
